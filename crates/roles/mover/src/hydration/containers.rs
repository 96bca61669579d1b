//! Tells a raw disk from a file that holds or names one. The guest of a volume that had such a file would not find its disk.
//!
//! A guest can write any of these signs to a raw disk. So they only ever refuse, and no refusal says how to open the file.

use super::foreign::{Disk, unusable};
use crate::mover::Result;

const SECTOR_BYTES: u64 = 512;
const HEAD_BYTES: u64 = 64 << 10;

const FIRST_BYTES: &[(&str, &[&[u8]])] = &[
    ("a qcow2 image", &[b"QFI\xfb"]),
    ("a QED image", &[b"QED\0"]),
    ("a VMDK image", &[b"KDMV", b"COWD", b"\xbe\xba\xfe\xca\0\0\0\0"]),
    ("the descriptor of a VMDK image", &[b"# Disk DescriptorFile"]),
    ("a VHDX image", &[b"vhdxfile"]),
    ("a VHD image", &[b"conectix"]),
    ("a VDI image", &[b"<<< "]),
    ("a Parallels image", &[b"WithoutFreeSpace", b"WithouFreSpacExt"]),
    ("a Bochs image", &[b"Bochs Virtual HD Image"]),
    ("a cloop image", &[b"#!/bin/sh\n#V2.0"]),
    ("a sparse image", &[b"\x3a\xff\x26\xed", b"sprs\0\0\0", b"shdw\0\0\0"]),
    ("a backup of Proxmox", &[b"VMA\0"]),
    ("an export of Ceph", &[b"rbd diff v", b"rbd image v"]),
    ("a stream of Btrfs", &[b"btrfs-stream\0"]),
    ("an image of a cloning program", &[b"partclone-image", b"\0ntfsclone-image", b"MSWIM\0", b"EVF\t\r\n"]),
    ("a file that is compressed with gzip", &[b"\x1f\x8b\x08"]),
    ("a file that is compressed with xz", &[b"\xfd7zXZ\0"]),
    ("a file that is compressed with zstd", &[b"\x28\xb5\x2f\xfd", b"\x50\x2a\x4d\x18"]),
    ("a file that is compressed with bzip2", &[b"BZh"]),
    ("a file that is compressed with lz4", &[b"\x04\x22\x4d\x18", b"\x02\x21\x4c\x18"]),
    ("a compressed file", &[b"\x89LZO\0", b"LZIP", b"\x5d\0\0\x80\0", b"\x1f\x9d\x90"]),
    ("a zip archive", &[b"PK\x03\x04", b"PK\x07\x08"]),
    ("an archive", &[b"7z\xbc\xaf\x27\x1c", b"Rar!\x1a\x07", b"!<arch>\n", b"070701", b"070702", b"070707"]),
    ("an encrypted file", &[b"Salted__", b"age-encryption.org/"]),
];

/// Each has its offset.
const LATER_BYTES: &[(&str, usize, &[u8])] = &[
    ("a stream of ZFS", 8, b"\xac\xcb\xba\xf5\x02\0\0\0"),
    ("a VDI image", 64, b"\x7f\x10\xda\xbe"),
    ("a tar or OVA archive", 257, b"ustar"),
];

const LAST_SECTORS: &[(&str, &[u8])] = &[("a VHD image", b"conectix"), ("a DMG image", b"koly\0\0\0\x04")];

fn kind_of(head: &[u8], last_sector: &[u8], size_bytes: u64) -> Option<&'static str> {
    let first = FIRST_BYTES.iter().filter(|(_, signs)| signs.iter().any(|it| head.starts_with(it)));
    let later =
        LATER_BYTES.iter().filter(|(_, at, it)| head.get(*at..).is_some_and(|rest| rest.starts_with(it)));
    let last = LAST_SECTORS.iter().filter(|(_, it)| last_sector.starts_with(it));
    // An export fills its last sector with zeros.
    let text = str::from_utf8(head).map_or("", |it| it.trim_end_matches('\0'));
    let is_text = size_bytes <= HEAD_BYTES && text.contains('\n') && !text.contains('\0');
    let known = first.map(|it| it.0).chain(later.map(|it| it.0)).chain(last.map(|it| it.0)).next();
    known
        .or(is_text.then_some("a text, such as a descriptor or a web page"))
        .or((!size_bytes.is_multiple_of(SECTOR_BYTES))
            .then_some("a file that is packed or cut short, by its size"))
}

pub async fn check_is_raw(disk: &Disk<'_>) -> Result<()> {
    let (head, last_sector) = (0..HEAD_BYTES, disk.size_bytes.saturating_sub(SECTOR_BYTES)..disk.size_bytes);
    let (head, last_sector) = futures::try_join!(disk.read(head), disk.read(last_sector))?;
    let Some(kind) = kind_of(&head, &last_sector, disk.size_bytes) else { return Ok(()) };
    let why = format!(
        "looks like {kind}, and not like a raw disk. A guest can make a raw disk look so, so take the format only from the old \
         host's settings. If they say raw, give --raw. Otherwise see \"Other formats\" in the guide to backups"
    );
    Err(unusable(&disk.url, why))
}
