//! Generates the gRPC code, and the descriptors that reflection serves. `protox` parses the
//! `.proto` files, so no `protoc` is needed.

use std::{env, fs, path::Path};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut compiler = protox::Compiler::new(["proto"])?;
    compiler.include_source_info(true).include_imports(true);
    compiler.open_files([
        "larkspur/v1/member.proto",
        "larkspur/v1/ledger.proto",
        "larkspur/v1/epochs.proto",
        "larkspur/v1/follower.proto",
        "larkspur/v1/holder.proto",
    ])?;
    let descriptors = Path::new(&env::var("OUT_DIR")?).join("descriptors.bin");
    fs::write(descriptors, compiler.encode_file_descriptor_set())?;
    Ok(tonic_prost_build::configure().bytes(".").compile_fds(compiler.file_descriptor_set())?)
}
