//! Optimal ordering of dependent transactions by feerate.
