//! Disk, network, clock and executor interfaces that the simulator can replace.
