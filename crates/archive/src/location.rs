//! Turning a URL into an object store.

mod directory;
mod guarded;

use std::{collections::BTreeSet, io, path::PathBuf, str::FromStr, sync::Arc, time::Duration};

use object_store::{
    ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AwsCredential, Checksum},
    client::{HttpClient, HttpConnector},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use url::Url;

pub(crate) use self::directory::create_durably;
use self::guarded::Guarded;

/// Above the longest that [`Guarded`] allows, which goes by a request's size.
const REQUEST_TIMEOUT: Duration = Duration::from_hours(48);

/// Where an archive is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// A path, or `file:///PATH`.
    Directory(PathBuf),
    /// `s3://BUCKET/PREFIX`.
    S3 {
        /// The bucket, which must exist.
        bucket: String,
        /// What every object's name begins with. It may be empty.
        prefix: Path,
    },
}

/// What a store is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// A directory must exist.
    Read,
    /// A directory that is missing counts as empty, as its writer may start later.
    Await,
    /// A directory is made if it is missing.
    Write,
}

/// Why an archive cannot be opened. No message repeats a URL, which may hold a secret.
#[derive(Debug, thiserror::Error)]
pub enum LocationError {
    /// The text is not a location.
    #[error("an archive is a directory, file:///DIRECTORY, or s3://BUCKET/PREFIX")]
    Url,
    /// The directory cannot be found or made.
    #[error("cannot use the directory {0}")]
    Directory(PathBuf, #[source] io::Error),
    /// Two of a node's archives are one.
    #[error("one archive is named twice, and would count as two copies")]
    Repeated,
    /// No keys were given for S3.
    #[error(
        "S3 needs both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SKIP_SIGNATURE=true \
         for a public bucket"
    )]
    NoCredentials,
    /// A variable has a value that no request could carry.
    #[error("{0} must be {1}")]
    Variable(&'static str, &'static str),
    /// The library refused the settings.
    #[error(transparent)]
    Store(#[from] object_store::Error),
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        // A mistyped URL must not become a directory on the follower's own disk.
        let looks_like_url = text.split('/').next().is_some_and(|first| first.contains(':'));
        if !looks_like_url && !text.is_empty() {
            return Ok(Self::Directory(text.into()));
        }
        let url = Url::parse(text).ok().filter(is_plain).ok_or(LocationError::Url)?;
        let location = match (url.scheme(), url.host_str(), url.port()) {
            ("file", ..) if text.contains("://") => url.to_file_path().ok().map(Self::Directory),
            ("s3", Some(bucket), None) if is_name(bucket) => Path::from_url_path(url.path())
                .ok()
                .map(|prefix| Self::S3 { bucket: bucket.to_owned(), prefix }),
            _ => None,
        };
        location.ok_or(LocationError::Url)
    }
}

fn is_plain(url: &Url) -> bool {
    url.username().is_empty() && url.password().or(url.query()).or(url.fragment()).is_none()
}

/// Whether it can be the name of a bucket or a region.
fn is_name(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
}

impl Location {
    /// Fails if two of these texts name one place.
    pub fn require_distinct(texts: &[String]) -> Result<(), LocationError> {
        let mut seen = BTreeSet::new();
        for text in texts {
            let place = match text.parse()? {
                Self::Directory(path) => (None, directory::prepare(&path, Access::Await)?),
                Self::S3 { bucket, prefix } => (Some(bucket), prefix),
            };
            if !seen.insert(place) {
                return Err(LocationError::Repeated);
            }
        }
        Ok(())
    }

    /// The directory that [`Self::open`] would use now. A store keeps to it if a link is changed later.
    pub fn directory(&self) -> Option<PathBuf> {
        let Self::Directory(path) = self else { return None };
        Some(directory::resolve(path, Access::Await).unwrap_or_else(|_| path.clone()))
    }

    /// Opens the store, and makes no request. `variable` looks up an environment variable.
    pub fn open(
        &self,
        access: Access,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Arc<dyn ObjectStore>, LocationError> {
        match self {
            Self::Directory(path) => {
                let files = LocalFileSystem::new().with_fsync(true);
                Ok(Guarded::directory(PrefixStore::new(files, directory::prepare(path, access)?)))
            }
            Self::S3 { bucket, prefix } => {
                let store =
                    S3Settings::read(variable)?.builder().with_bucket_name(bucket).build()?;
                Ok(Guarded::remote(PrefixStore::new(store, prefix.clone())))
            }
        }
    }
}

struct S3Settings {
    /// `None` if the operator chose unsigned requests.
    credential: Option<AwsCredential>,
    region: Option<String>,
    endpoint: Option<Url>,
}

impl S3Settings {
    fn read(variable: impl Fn(&str) -> Option<String>) -> Result<Self, LocationError> {
        // A file of variables that was saved with CRLF leaves a carriage return on each.
        let get = |name| variable(name).map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
        let checked = |name, is_valid: fn(&str) -> bool, expected| match get(name) {
            Some(value) if !is_valid(&value) => Err(LocationError::Variable(name, expected)),
            value => Ok(value),
        };
        let key = |name| {
            checked(name, |it| it.chars().all(|it| it.is_ascii_graphic()), "ASCII, without spaces")
        };
        let region = |name| checked(name, is_name, "a region's name, such as eu-west-1");
        let endpoint =
            |name| checked(name, is_endpoint, "an http:// or https:// URL, with no user or query");

        let credential = match (key("AWS_ACCESS_KEY_ID")?, key("AWS_SECRET_ACCESS_KEY")?) {
            _ if get("AWS_SKIP_SIGNATURE").is_some_and(|it| it == "true") => None,
            (Some(key_id), Some(secret_key)) => {
                Some(AwsCredential { key_id, secret_key, token: key("AWS_SESSION_TOKEN")? })
            }
            _ => return Err(LocationError::NoCredentials),
        };
        let endpoint = endpoint("AWS_ENDPOINT_URL_S3")?.or(endpoint("AWS_ENDPOINT_URL")?);
        Ok(Self {
            credential,
            region: region("AWS_REGION")?.or(region("AWS_DEFAULT_REGION")?),
            endpoint: endpoint.and_then(|it| it.parse().ok()),
        })
    }

    /// It always has a credential provider. Without one, the library would ask the address of a
    /// cloud's instance metadata for keys.
    fn builder(self) -> AmazonS3Builder {
        let is_anonymous = self.credential.is_none();
        let unused =
            AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        let provider = StaticCredentialProvider::new(self.credential.unwrap_or(unused));
        let scheme = self.endpoint.as_ref().map_or("https", Url::scheme).to_owned();
        let mut builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(provider))
            .with_skip_signature(is_anonymous)
            .with_http_connector(Connector { scheme })
            // A signed payload is hashed on the runtime's thread.
            .with_unsigned_payload(true)
            // A bucket with Object Lock takes no upload without a checksum.
            .with_checksum_algorithm(Checksum::CRC64NVME)
            // Callers report a failure and try again, so the library need not hide one for minutes.
            .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() });
        if let Some(region) = self.region {
            builder = builder.with_region(region);
        }
        if let Some(endpoint) = self.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        builder
    }
}

#[derive(Debug)]
struct Connector {
    scheme: String,
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = larkspur_http::client(&self.scheme, REQUEST_TIMEOUT);
        let failed = |error| object_store::Error::Generic { store: "S3", source: Box::new(error) };
        client.map(HttpClient::new).map_err(failed)
    }
}

fn is_endpoint(text: &str) -> bool {
    Url::parse(text).is_ok_and(|url| {
        let is_host = |host: &str| host.starts_with('[') || is_name(host);
        ["http", "https"].contains(&url.scheme())
            && is_plain(&url)
            && url.host_str().is_some_and(is_host)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_archive_under_two_names_is_not_two_copies() {
        for (names, are_distinct) in [
            (["s3://a/log", "s3://a/log/"], false),
            (["nowhere/log", "nowhere/other/../log/"], false),
            (["/nowhere/log", "file:///nowhere/log"], false),
            (["s3://a/log", "s3://b/log"], true),
            (["s3://a/log", "/log"], true),
        ] {
            let checked = Location::require_distinct(&names.map(String::from));
            assert_eq!(checked.is_ok(), are_distinct, "{names:?}");
        }
    }

    /// These tests build no client, so none of them could make a request even if a check were gone.
    fn settings(variables: &[(&str, &str)]) -> Result<S3Settings, LocationError> {
        S3Settings::read(|name| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned()))
    }

    const KEYS: [(&str, &str); 2] =
        [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];

    #[test]
    fn s3_is_refused_without_both_keys() {
        for variables in [
            &[][..],
            &KEYS[..1],
            &KEYS[1..],
            &[KEYS[0], ("AWS_SECRET_ACCESS_KEY", " ")],
            &[("AWS_SKIP_SIGNATURE", "false")],
            &[("AWS_PROFILE", "default"), ("AWS_SESSION_TOKEN", "token")],
        ] {
            assert!(matches!(settings(variables), Err(LocationError::NoCredentials)));
        }
        assert!(settings(&KEYS).unwrap().credential.is_some());
        assert!(settings(&[("AWS_SKIP_SIGNATURE", "true")]).unwrap().credential.is_none());
    }

    #[test]
    fn a_variable_is_trimmed_and_a_bad_one_is_named_but_not_shown() {
        let saved = [("AWS_ACCESS_KEY_ID", "id\r"), ("AWS_SECRET_ACCESS_KEY", "secret\r")];
        assert_eq!(settings(&saved).unwrap().credential.unwrap().secret_key, "secret");
        for (name, value) in [
            ("AWS_ACCESS_KEY_ID", "hidden\nline"),
            ("AWS_SESSION_TOKEN", "hidden é"),
            ("AWS_REGION", "hidden/region"),
            ("AWS_ENDPOINT_URL", "hidden:9000"),
            ("AWS_ENDPOINT_URL", "http://user:hidden@127.0.0.1:9000"),
        ] {
            let error = settings(&[(name, value), KEYS[0], KEYS[1]]).err().unwrap().to_string();
            assert!(error.starts_with(name) && !error.contains("hidden"), "{error}");
        }
    }

    #[test]
    fn a_mistyped_url_is_not_taken_for_a_directory() {
        let directory = |path: &str| Some(Location::Directory(path.into()));
        let s3 = |prefix: &str| Some(Location::S3 { bucket: "log".into(), prefix: prefix.into() });
        for (text, expected) in [
            ("archive", directory("archive")),
            ("./a:b", directory("./a:b")),
            ("/mnt/my archive", directory("/mnt/my archive")),
            ("file:///mnt/my%20archive", directory("/mnt/my archive")),
            ("s3://log", s3("")),
            ("s3://log/a/b/", s3("a/b")),
            ("", None),
            ("s3:/log", None),
            ("s3:log", None),
            ("s3://", None),
            ("s3://id:secret@log", None),
            ("s3://log:9000/a", None),
            ("s3://log/a?region=x", None),
            ("file://relative/path", None),
            ("gs://log", None),
        ] {
            assert_eq!(text.parse().ok(), expected, "{text}");
        }
    }
}
