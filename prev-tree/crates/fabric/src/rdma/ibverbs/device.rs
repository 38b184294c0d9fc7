//! Finds and opens a card, and works out the address of one of its ports.

use std::ffi::CStr;
use std::net::Ipv6Addr;
use std::sync::Arc;
use std::{fs, mem, slice};

use rdma_mummy_sys as ibv;

use super::handle::{Handle, check, failed_to};
use crate::rdma::error::Error;

const LINK_LAYER_ETHERNET: u8 = 2;

/// One port of a card. Any number of threads and links may share it.
pub struct Card {
    pub(super) domain: Handle<ibv::ibv_pd>,
    pub(super) context: Handle<ibv::ibv_context>,
    name: String,
    pub(super) port: Port,
    pub(super) reads_in_flight: u8,
}

pub(super) struct Port {
    pub number: u8,
    pub is_ethernet: bool,
    pub lid: u16,
    pub gid_index: u8,
    pub gid: [u8; 16],
    pub mtu: u32,
}

impl Card {
    /// Opens `NAME`, `NAME:PORT` or `NAME:PORT:GID_INDEX`.
    pub fn open(spelled: &str) -> Result<Arc<Card>, Error> {
        let mut parts = spelled.splitn(3, ':');
        let name = parts.next().unwrap_or_default().to_owned();
        let mut next_number =
            || parts.next().map(str::parse::<u8>).transpose().map_err(|_| Error::Spelling(spelled.into()));
        let port_number = next_number()?.unwrap_or(1);
        let gid_index = next_number()?;

        let context = with_devices(|devices| {
            let Some(&(_, device)) = devices.iter().find(|(found, _)| *found == name) else {
                return Err(Error::NoSuchCard { name: name.clone(), found: names_of(devices) });
            };
            // SAFETY: the device is on the list, which has not been freed yet.
            unsafe { Handle::new(ibv::ibv_open_device(device), ibv::ibv_close_device) }
                .map_err(failed_to("open"))
        })?;
        // SAFETY: the context is open, and outlives the domain.
        let domain = unsafe { Handle::new(ibv::ibv_alloc_pd(context.raw()), ibv::ibv_dealloc_pd) };
        let domain = domain.map_err(failed_to("make a protection domain"))?;
        // SAFETY: zeros are valid for this plain struct.
        let mut device: ibv::ibv_device_attr = unsafe { mem::zeroed() };
        // SAFETY: the context is open.
        check(unsafe { ibv::ibv_query_device(context.raw(), &mut device) })
            .map_err(failed_to("describe itself"))?;
        if device.atomic_cap == ibv::ibv_atomic_cap::IBV_ATOMIC_NONE {
            return Err(Error::Unfit { name, lack: "has no compare-and-swap; use another card, or TCP" });
        }
        let reads_in_flight = device.max_qp_rd_atom.min(device.max_qp_init_rd_atom).clamp(1, 128) as u8;
        let port = Port::query(&context, &name, port_number, gid_index)?;
        Ok(Arc::new(Card { domain, context, name, port, reads_in_flight }))
    }

    /// The cards of this machine. There is at least one.
    pub fn names() -> Result<Vec<String>, Error> {
        with_devices(|devices| Ok(names_of(devices)))
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

type Device = (String, *mut ibv::ibv_device);

fn names_of(devices: &[Device]) -> Vec<String> {
    devices.iter().map(|(name, _)| name.clone()).collect()
}

fn with_devices<T>(look: impl FnOnce(&[Device]) -> Result<T, Error>) -> Result<T, Error> {
    let mut count = 0;
    // SAFETY: a list that is not null has `count` devices, which are valid, with their names, until it is freed.
    unsafe {
        let list = ibv::ibv_get_device_list(&mut count);
        if list.is_null() {
            return Err(Error::NoCard);
        }
        let named =
            |&device| (CStr::from_ptr(ibv::ibv_get_device_name(device)).to_string_lossy().into(), device);
        let devices: Vec<Device> = slice::from_raw_parts(list, count as usize).iter().map(named).collect();
        let outcome = if devices.is_empty() { Err(Error::NoCard) } else { look(&devices) };
        ibv::ibv_free_device_list(list);
        outcome
    }
}

impl Port {
    fn query(
        context: &Handle<ibv::ibv_context>,
        name: &str,
        number: u8,
        gid_index: Option<u8>,
    ) -> Result<Port, Error> {
        let unfit = |lack| Error::Unfit { name: format!("{name}:{number}"), lack };
        // SAFETY: zeros are valid for this plain struct.
        let mut port: ibv::ibv_port_attr = unsafe { mem::zeroed() };
        // SAFETY: the context is open.
        let queried = check(unsafe { ibv::ibv_query_port(context.raw(), number, &mut port) });
        if queried.is_err() || port.state != ibv::ibv_port_state::IBV_PORT_ACTIVE {
            return Err(unfit("is not up; see `ibv_devinfo`, or name another port as NAME:PORT"));
        }
        let gid_at = |index: u8| {
            let mut gid = ibv::ibv_gid { raw: [0; 16] };
            // SAFETY: the context is open, and any bits are a valid `raw`.
            let raw = unsafe {
                (ibv::ibv_query_gid(context.raw(), number, index.into(), &mut gid) == 0).then_some(gid.raw)
            };
            raw.filter(|&raw| raw != [0; 16]).map(|raw| (index, raw))
        };
        // On Ethernet a port has an entry for each IP address and each version of RoCE. Only version 2 is routed.
        let preference = |&(index, gid): &(u8, [u8; 16])| {
            let kind = fs::read_to_string(format!(
                "/sys/class/infiniband/{name}/ports/{number}/gid_attrs/types/{index}"
            ));
            let address = Ipv6Addr::from(gid);
            let is_routed = kind.is_ok_and(|kind| kind.contains("v2"));
            (!is_routed, address.to_ipv4_mapped().is_none(), address.is_unicast_link_local(), index)
        };
        let is_ethernet = port.link_layer == LINK_LAYER_ETHERNET;
        let chosen = match gid_index {
            None if is_ethernet => {
                (0..port.gid_tbl_len.min(32) as u8).filter_map(gid_at).min_by_key(preference)
            }
            _ => gid_at(gid_index.unwrap_or(0)),
        };
        let (gid_index, gid) =
            chosen.ok_or_else(|| unfit("has no such address; see the GIDs in `ibv_devinfo -v`"))?;
        Ok(Port { number, is_ethernet, lid: port.lid, gid_index, gid, mtu: port.active_mtu })
    }
}
