//! Checks of dependencies: our own layers, dependencies that nothing uses, and licences.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use cargo_metadata::{CargoOpt, DependencyKind, Metadata, MetadataCommand, Package};
use proc_macro2::{Spacing, TokenStream, TokenTree};

use crate::rules::Rules;

pub struct Workspace(Metadata);

/// One of our crates.
pub struct Member {
    /// That of its directory.
    pub name: String,
    /// Its `lib.rs` and `main.rs`.
    pub roots: Vec<PathBuf>,
}

impl Workspace {
    pub fn load(root: &Path) -> Result<Workspace> {
        // Crates for other systems are never built, so they are neither fetched nor judged.
        let only_linux =
            ["--filter-platform".into(), format!("{}-unknown-linux-gnu", std::env::consts::ARCH)];
        Ok(Workspace(
            MetadataCommand::new()
                .current_dir(root)
                .features(CargoOpt::AllFeatures)
                .other_options(only_linux)
                .exec()?,
        ))
    }

    pub fn members(&self) -> Vec<Member> {
        let member = |package: &Package| {
            let targets = package.targets.iter().filter(|target| target.is_lib() || target.is_bin());
            let roots = targets.map(|target| target.src_path.clone().into()).collect();
            Member { name: name_of(directory_of(package)), roots }
        };
        self.0.workspace_packages().into_iter().map(member).collect()
    }

    /// One line for each problem.
    pub fn check(&self, rules: &Rules) -> Result<Vec<String>> {
        let mut problems = Vec::new();
        for package in self.0.workspace_packages() {
            problems.extend(against_layers(package, rules));
            problems.extend(unused(package)?);
        }
        for package in &self.0.packages {
            let licence = package.license.as_deref().unwrap_or("none");
            if !is_allowed(licence, &rules.licences) {
                problems.push(format!("the licence of {} is not on the list: {licence}", package.name));
            }
        }
        Ok(problems)
    }
}

fn directory_of(package: &Package) -> &Path {
    package.manifest_path.parent().expect("a file is in a directory").as_std_path()
}

fn name_of(directory: &Path) -> String {
    directory.file_name().unwrap_or_default().to_string_lossy().into()
}

fn against_layers(package: &Package, rules: &Rules) -> Vec<String> {
    let name = name_of(directory_of(package));
    let Some(allowed) = rules.may_use.get(&name) else {
        return vec![format!("{name} has no line under [may_use]")];
    };
    let mut problems = Vec::new();
    for dependency in &package.dependencies {
        let Some(path) = &dependency.path else { continue };
        let used = name_of(path.as_std_path());
        let is_for_tests =
            dependency.kind == DependencyKind::Development && rules.tests_may_use.contains(&used);
        if !is_for_tests && !allowed.contains(&used) {
            problems.push(format!("{name} may not use {used}"));
        }
    }
    problems
}

fn unused(package: &Package) -> Result<Vec<String>> {
    let mut named = BTreeSet::new();
    collect_from_directory(directory_of(package), &mut named)?;
    let names =
        package.dependencies.iter().map(|dependency| dependency.rename.as_ref().unwrap_or(&dependency.name));
    let unused = names.filter(|name| !named.contains(&name.replace('-', "_")));
    Ok(unused.map(|name| format!("{} depends on {name}, and never names it", package.name)).collect())
}

fn collect_from_directory(directory: &Path, named: &mut BTreeSet<String>) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            collect_from_directory(&path, named)?;
        } else if path.extension() == Some("rs".as_ref()) {
            let tokens = fs::read_to_string(&path)?.parse();
            collect_crate_names(tokens.map_err(|error| anyhow!("{}: {error}", path.display()))?, named);
        }
    }
    Ok(())
}

/// Collects the words that stand where a crate's name can: before `::`, or after `use` or `extern crate`.
fn collect_crate_names(tokens: TokenStream, named: &mut BTreeSet<String>) {
    let mut last_word: Option<String> = None;
    for token in tokens {
        match (token, last_word.take()) {
            (TokenTree::Group(group), _) => collect_crate_names(group.stream(), named),
            (TokenTree::Punct(mark), Some(word))
                if mark.as_char() == ':' && mark.spacing() == Spacing::Joint =>
            {
                named.insert(word);
            }
            (TokenTree::Ident(word), before) => {
                if matches!(before.as_deref(), Some("use" | "crate")) {
                    named.insert(word.to_string());
                }
                last_word = Some(word.to_string());
            }
            _ => {}
        }
    }
}

fn is_allowed(licence: &str, allowed: &[String]) -> bool {
    let expression = spdx::Expression::parse_mode(licence, spdx::ParseMode::LAX);
    expression.is_ok_and(|expression| expression.evaluate(|demand| allowed.contains(&demand.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The problems of a workspace in which `low` has this manifest and this code.
    fn problems(manifest: &str, code: &str) -> Vec<String> {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("Cargo.toml"), "workspace.members = ['low', 'high']").unwrap();
        for (name, manifest, code) in [("low", manifest, code), ("high", "license = 'MIT'", "")] {
            let directory = root.path().join(name);
            fs::create_dir_all(directory.join("src")).unwrap();
            fs::write(directory.join("Cargo.toml"), format!("[package]\nname = '{name}'\n{manifest}"))
                .unwrap();
            fs::write(directory.join("src/lib.rs"), code).unwrap();
        }
        let rules = "hubs = {}\nlicences = ['MIT']\ntests_may_use = ['high']\n\
            may_use = { low = [], high = ['low'] }";
        Workspace::load(root.path()).unwrap().check(&toml::from_str(rules).unwrap()).unwrap()
    }

    #[test]
    fn each_kind_of_problem_is_found() {
        let for_tests = "license = 'MIT OR GPL-3.0'\n[dev-dependencies]\nhigh.path = '../high'";
        assert_eq!(problems(for_tests, "use high::Thing;"), [""; 0]);
        assert_eq!(problems(&for_tests.replace("dev-", ""), "use high::Thing;"), ["low may not use high"]);
        assert_eq!(
            problems(for_tests, "// high::Thing\nfn f(high: u8) {}"),
            ["low depends on high, and never names it"]
        );
        assert_eq!(
            problems("license = 'MIT AND GPL-3.0'", ""),
            ["the licence of low is not on the list: MIT AND GPL-3.0"]
        );
        assert_eq!(problems("", ""), ["the licence of low is not on the list: none"]);
    }
}
