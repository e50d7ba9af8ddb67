"""A load with every kind of request under random faults, and its checks against the oracle. Times are in seconds."""
