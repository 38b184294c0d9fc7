//! Tests of whole pools, each node a real process. One binary, so that it is linked once.

// The name by which the library's example knows it.
extern crate client as ppool_client;

// An older name for testkit, which some of these modules still use.
use testkit as common;

mod alerts;
mod backup;
mod bad_input;
mod bad_sectors;
mod bench;
mod catalog;
mod checking;
mod clocks;
mod collections;
mod commands_run_again;
mod deployment;
mod extremes;
mod format;
mod format_7;
mod gateway;
mod growth;
mod health;
mod histories;
mod init;
mod known_issues;
mod leases;
mod library;
mod limits;
mod membership;
mod moving;
mod operator;
mod outages;
mod pace;
mod rdma;
mod recovery;
mod redis_cli;
mod remnants;
mod reopening;
mod restore;
mod salvage;
mod scrub;
mod secrets;
mod slow_names;
mod space;
mod up;
mod upgrade;
mod upgrade_of_format_6;
mod upgrade_of_machines;
mod verdicts;
mod watching;
mod witnesses;
