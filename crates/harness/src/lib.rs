//! Local clusters, load, faults, and the checker of promises.
