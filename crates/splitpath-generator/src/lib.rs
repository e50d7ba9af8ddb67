//! Seeded synthetic traffic with its ground truth.
