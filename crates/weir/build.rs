//! Lays the program out so that the kernel can map it with huge pages. See `weir_linux::code_pages`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
