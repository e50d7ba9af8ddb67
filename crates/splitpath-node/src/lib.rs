//! Wires the services of one node together.
