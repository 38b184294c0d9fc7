//! Finds modules of one crate that import each other in a circle.
//!
//! Modules are compared with their siblings, at every level, and each stands for all that is inside it. So
//! `a::inner` using `b` while `b` uses `a` is a circle. A parent and its children are one module to this check,
//! but a name that the parent merely imports or exports again counts for the module that it came from.
//! Tests are left out. A method that one module adds to another's type is not seen, for no path names it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use proc_macro2::{TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Item, UseTree};

/// A path such as `a::b`, as its words. The crate's root is empty.
type Words = Vec<String>;

#[derive(Default)]
struct Module {
    /// What each name that it imports stands for, as written.
    imports: BTreeMap<String, Words>,
    /// Every path in its code, as written.
    paths: BTreeSet<Words>,
}

#[derive(Default)]
struct Crate(BTreeMap<Words, Module>);

/// The circles in the crate whose root is the file `root`, each like `a -> b -> a`. What its `hub` imports is left out.
pub fn circles(root: &Path, hub: Option<&str>) -> Result<Vec<String>> {
    let mut modules = Crate::default();
    modules.add(Words::new(), parse(root)?, root.parent().context("a file is in a directory")?)?;

    let mut edges: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
    for (user, module) in modules.0.iter().filter(|(user, _)| hub.is_none_or(|hub| **user != [hub])) {
        for used in module.paths.iter().filter_map(|path| modules.resolve(user, path, 0)) {
            // The two siblings at which their paths part, unless one is inside the other.
            if let Some(level) = user.iter().zip(&used).position(|(left, right)| left != right) {
                edges.entry(user[..=level].join("::")).or_default().insert(used[..=level].join("::"));
            }
        }
    }
    let circles = edges.keys().filter_map(|start| shortest_circle(&edges, start));
    // Each of a circle's members finds it.
    let distinct: BTreeMap<_, _> =
        circles.rev().map(|circle| (BTreeSet::from_iter(circle.clone()), circle)).collect();
    Ok(distinct.values().map(|circle| circle.join(" -> ")).collect())
}

fn shortest_circle<'a>(
    edges: &'a BTreeMap<String, BTreeSet<String>>,
    start: &'a str,
) -> Option<Vec<&'a str>> {
    let mut routes = std::collections::VecDeque::from([vec![start]]);
    let mut seen = BTreeSet::new();
    while let Some(route) = routes.pop_front() {
        for next in edges.get(*route.last()?).into_iter().flatten() {
            let longer = [&route[..], &[next]].concat();
            if next == start {
                return Some(longer);
            }
            if seen.insert(next) {
                routes.push_back(longer);
            }
        }
    }
    None
}

fn parse(file: &Path) -> Result<Vec<Item>> {
    let parse = || anyhow::Ok(syn::parse_file(&std::fs::read_to_string(file)?)?.items);
    parse().with_context(|| format!("cannot read {}", file.display()))
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| {
        let is_cfg_test = attribute.path().is_ident("cfg")
            && attribute.parse_args::<syn::Ident>().is_ok_and(|condition| condition == "test");
        is_cfg_test || attribute.path().is_ident("test")
    })
}

impl Crate {
    /// Adds a module, and its children, whose files are in `directory`.
    fn add(&mut self, name: Words, items: Vec<Item>, directory: &Path) -> Result<()> {
        let mut module = Module::default();
        for item in items {
            match item {
                Item::Mod(child) if is_for_tests(&child.attrs) => {}
                Item::Fn(function) if is_for_tests(&function.attrs) => {}
                Item::Use(import) if is_for_tests(&import.attrs) => {}
                Item::Mod(child) => {
                    let word = child.ident.to_string();
                    let inner = directory.join(&word);
                    let items = match child.content {
                        Some((_, items)) => items,
                        None if inner.join("mod.rs").exists() => parse(&inner.join("mod.rs"))?,
                        None => parse(&inner.with_extension("rs"))?,
                    };
                    self.add([&name[..], &[word]].concat(), items, &inner)?;
                }
                other => module.visit_item(&other),
            }
        }
        self.0.insert(name, module);
        Ok(())
    }

    /// The module that defines what `path` means inside the module `from`. `None` if it is another crate's.
    fn resolve(&self, from: &[String], path: &[String], imports_followed: u32) -> Option<Words> {
        let mut at = from.to_vec();
        for (index, word) in path.iter().enumerate() {
            let child = [&at[..], std::slice::from_ref(word)].concat();
            match word.as_str() {
                "crate" => at.clear(),
                "self" => {}
                "super" => drop(at.pop()),
                _ if self.0.contains_key(&child) => at = child,
                _ => {
                    return match self.0.get(&at)?.imports.get(word) {
                        // `use anyhow::anyhow` leads to itself.
                        Some(_) if imports_followed > 8 => None,
                        Some(source) => {
                            self.resolve(&at, &[source, &path[index + 1..]].concat(), imports_followed + 1)
                        }
                        None => Some(at),
                    };
                }
            }
        }
        Some(at)
    }
}

impl Module {
    fn import(&mut self, mut path: Words, tree: &UseTree) {
        let (last, name) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.import(path.clone(), tree));
            }
            UseTree::Glob(_) => {
                self.paths.insert(path);
                return;
            }
            UseTree::Name(plain) => (&plain.ident, None),
            UseTree::Rename(renamed) => (&renamed.ident, Some(renamed.rename.to_string())),
        };
        if last != "self" {
            path.push(last.to_string());
        }
        self.imports.extend(name.or(path.last().cloned()).map(|name| (name, path.clone())));
        self.paths.insert(path);
    }

    /// Syn does not parse a macro's arguments, so this picks the paths out of their tokens.
    fn scan(&mut self, tokens: TokenStream) {
        let mut path = Words::new();
        let mut colons = 0;
        for token in tokens {
            match token {
                TokenTree::Punct(mark) if mark.as_char() == ':' => colons += 1,
                TokenTree::Ident(word) => {
                    if std::mem::take(&mut colons) != 2 {
                        path.clear();
                    }
                    path.push(word.to_string());
                    self.note(path.clone());
                }
                TokenTree::Group(group) => self.scan(group.stream()),
                _ => colons = 0,
            }
        }
    }

    /// A single word is a local name, or an import that has been noted.
    fn note(&mut self, path: Words) {
        if path.len() > 1 {
            self.paths.insert(path);
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, import: &syn::ItemUse) {
        self.import(Words::new(), &import.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.note(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.scan(call.tokens.clone());
        visit::visit_macro(self, call);
    }

    /// `pub(in crate::a)` imports nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `a` uses `b`, which has this code and is in a file of its own.
    fn with(code_of_b: &str) -> Vec<String> {
        with_hub(code_of_b, None)
    }

    fn with_hub(code_of_b: &str, hub: Option<&str>) -> Vec<String> {
        let directory = tempfile::tempdir().unwrap();
        let root = "pub use a::A; struct Root; mod a { use crate::b::B; } mod b; mod c { use crate::a; }";
        std::fs::write(directory.path().join("lib.rs"), root).unwrap();
        std::fs::write(directory.path().join("b.rs"), code_of_b).unwrap();
        circles(&directory.path().join("lib.rs"), hub).unwrap()
    }

    #[test]
    fn a_circle_is_found_however_it_is_written() {
        for code in [
            "use crate::a::A;",
            "use crate::{a::{self}, Root};",
            "use super::a::*;",
            "use crate::A;",
            "fn f() { crate::a::g() }",
            "fn f() { assert!(crate::a::g()) }",
            "mod inner { use crate::A as Other; }",
        ] {
            assert_eq!(with(code), ["a -> b -> a"], "{code}");
        }
        assert_eq!(with("use crate::c::C;"), ["a -> b -> c -> a"]);
        assert_eq!(with("mod x { use super::y::Y; } mod y { use super::x::X; }"), ["b::x -> b::y -> b::x"]);
    }

    #[test]
    fn only_a_circle_through_the_hub_is_allowed() {
        assert_eq!(with_hub("use crate::a::A;", Some("b")), [""; 0]);
        assert_eq!(with_hub("use crate::a::A;", Some("c")), ["a -> b -> a"]);
    }

    #[test]
    fn tests_parents_and_other_crates_make_no_circle() {
        for code in
            ["use crate::Root;", "#[cfg(test)] mod tests { use crate::A; }", "use anyhow::{anyhow, a};"]
        {
            assert_eq!(with(code), [""; 0], "{code}");
        }
    }
}
