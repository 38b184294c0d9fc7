//! How boxes are named. One box can have several names, such as `box1:7100` and `10.0.0.1:7100`.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use fabric::{BoxEntry, Host};
use futures::future::join_all;

const LOOKUP_LIMIT: Duration = Duration::from_secs(2);

pub fn parse_box(text: &str) -> Result<BoxEntry, String> {
    let (address, rack) = text.split_once('@').unwrap_or((text, ""));
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
            Ok(BoxEntry { address: address.into(), rack: rack.into() })
        }
        _ => Err("name a box like box1:7100, or box1:7100@rack-a".into()),
    }
}

/// Those of `names` that lead to the same box as `address`: to the same socket, or to the same running process.
pub async fn same_box<'a>(host: &Rc<dyn Host>, address: &str, names: &[&'a str]) -> Vec<&'a str> {
    let identify = async |name: &str| {
        let boot = async { Some(host.connect(name).await.ok()?.greeting().boot.0) };
        futures::join!(resolve(name), boot)
    };
    let (sockets, boot) = identify(address).await;
    let others = join_all(names.iter().map(|name| identify(name))).await;
    let same = names.iter().zip(others).filter(|(name, (other_sockets, other_boot))| {
        **name == address
            || other_sockets.iter().any(|socket| sockets.contains(socket))
            || (boot.is_some() && boot == *other_boot)
    });
    same.map(|(name, _)| *name).collect()
}

async fn resolve(name: &str) -> Vec<SocketAddr> {
    match tokio::time::timeout(LOOKUP_LIMIT, tokio::net::lookup_host(name)).await {
        Ok(Ok(sockets)) => sockets.collect(),
        _ => Vec::new(),
    }
}
