//! One directory under two names.

use std::{fs, os::unix::fs::symlink};

use larkspur_archive::Location;

#[test]
fn a_symbolic_link_makes_no_second_copy_of_a_directory_that_is_yet_to_be_made() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name).display().to_string();
    fs::create_dir_all(path("volume/inner")).unwrap();
    for (link, target) in [("alias", "volume"), ("dangling", "alias/log"), ("deep", "volume/inner")]
    {
        symlink(target, path(link)).unwrap();
    }
    for (name, is_distinct) in
        [("alias/log", false), ("dangling", false), ("deep/../log", false), ("alias/other", true)]
    {
        let checked = Location::require_distinct(&["volume/log", name].map(path));
        assert_eq!(checked.is_ok(), is_distinct, "{name}");
    }
}
