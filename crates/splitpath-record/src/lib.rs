//! Flow records, event time, partitions and the batch format.
