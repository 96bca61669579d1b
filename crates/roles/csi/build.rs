//! Generates the messages and the services from `proto/csi.proto`.

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed=proto");
    tonic_prost_build::configure()
        .btree_map(".")
        .build_transport(false)
        .compile_protos(&["proto/csi.proto"], &["proto"])
}
