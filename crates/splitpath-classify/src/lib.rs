//! Rule parsing and indexed rule matching.
