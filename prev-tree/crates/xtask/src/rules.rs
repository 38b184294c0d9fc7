//! `structure.toml`, which explains each field.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    pub hubs: BTreeMap<String, String>,
    pub licences: Vec<String>,
    pub may_use: BTreeMap<String, Vec<String>>,
    pub tests_may_use: Vec<String>,
}

impl Rules {
    pub fn load(path: &Path) -> Result<Rules> {
        let load = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
        load().with_context(|| format!("cannot read {}", path.display()))
    }
}
