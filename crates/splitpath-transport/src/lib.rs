//! RPC over TCP: framing, connections and deadlines.
