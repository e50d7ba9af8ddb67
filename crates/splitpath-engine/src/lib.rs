//! Turns saved batches into published reports.
