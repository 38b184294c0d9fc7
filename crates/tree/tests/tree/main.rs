//! The tree, through its public interface.

mod cases;
mod damage;
mod model;
mod rescue;
mod store;
