//! Reading single objects. Two rules hold for every read.
//!
//! **One bad object fails no other.** Servers report a rotten object in many ways: a 500, a 503, a 403, a body that is cut short. So
//! the error itself is never interpreted. An object is [unreadable](Error::Unreadable) if two reads of it fail while the bucket lists
//! it and reads another. Callers go round such an object. It is never damage, since the next read may succeed.
//!
//! **A name only says what to fetch.** Whoever can write to the bucket can add any name, and needs no key for that. So no listed name
//! counts until its object has proved [authentic](Archive::authentic).

use crate::{Archive, Error, PROBE, if_sound, seal};
use borsh::BorshDeserialize;
use bytes::Bytes;
use std::io;

/// How many small objects are fetched side by side.
const SMALL_AT_ONCE: usize = 64;

/// What came of reading one object.
pub(crate) enum Fetched<T> {
    /// With its header.
    Sound(Bytes, T),
    /// It is missing, or is not what was written.
    Damaged,
    /// With its [`Error::Unreadable`].
    Unreadable(Error),
}

impl<T> Fetched<T> {
    /// The object, or `None` if it is damaged.
    pub fn readable(self) -> Result<Option<T>, Error> {
        match self {
            Self::Sound(_, body) => Ok(Some(body)),
            Self::Damaged => Ok(None),
            Self::Unreadable(error) => Err(error),
        }
    }
}

/// The bytes of one object, `None` if it does not exist, or its [`Error::Unreadable`].
pub(crate) type Raw = Result<Option<Bytes>, Error>;

/// Any body.
pub(crate) struct Ignored;

impl BorshDeserialize for Ignored {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        io::copy(reader, &mut io::sink()).map(|_| Self)
    }
}

impl seal::Body for Ignored {}

impl Archive {
    /// Reads objects side by side, whole or up to a length. The outer error is that of the bucket as a whole.
    pub(crate) fn read_raw(&self, names: &[String], length: Option<usize>) -> Result<Vec<Raw>, Error> {
        let read = |paths: &[String]| match length {
            Some(length) => self.bucket.read_starts(paths, length),
            None => self.bucket.read(paths),
        };
        let paths = Vec::from_iter(names.iter().map(|name| self.path(name)));
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        match read(&paths) {
            Ok(all) => return Ok(all.into_iter().map(Ok).collect()),
            Err(error) if !self.reads_other_than(&paths[0]) => return Err(error.into()),
            Err(_) => {}
        }
        let alone = |path: &String| match read(std::slice::from_ref(path)) {
            Ok(mut one) => Ok(Ok(one.pop().flatten())),
            Err(error) if self.reads_other_than(path) && self.lists(path) => {
                Ok(Err(Error::Unreadable(path.clone(), error)))
            }
            Err(error) => Err(error.into()),
        };
        paths.iter().map(alone).collect()
    }

    /// Whether the bucket reads the probe or, in case that has rotted too, a neighbour of this object.
    fn reads_other_than(&self, path: &str) -> bool {
        let reads = |path: &str| self.bucket.read_start(path, seal::HEADER_BYTES).is_ok();
        let (folder, own) = path.rsplit_once('/').expect("every object is under the key's fingerprint");
        let neighbour = || self.bucket.list(folder).ok()?.into_iter().find(|name| name != own);
        reads(&self.path(PROBE)) || neighbour().is_some_and(|name| reads(&format!("{folder}/{name}")))
    }

    fn lists(&self, path: &str) -> bool {
        let (folder, own) = path.rsplit_once('/').expect("every object is under the key's fingerprint");
        self.bucket.list(folder).is_ok_and(|names| names.iter().any(|name| name == own))
    }

    /// One object, whole or up to a length.
    pub(crate) fn read_one(&self, name: &str, length: Option<usize>) -> Raw {
        self.read_raw(&[name.into()], length)?.remove(0)
    }

    /// Reads and opens objects side by side.
    pub(crate) fn fetch<T: seal::Body>(&self, names: &[String]) -> Result<Vec<Fetched<T>>, Error> {
        self.fetch_with(names, |index, sealed| self.key.open(&names[index], sealed))
    }

    pub(crate) fn fetch_one<T: seal::Body>(&self, name: &str) -> Result<Fetched<T>, Error> {
        Ok(self.fetch(&[name.into()])?.remove(0))
    }

    /// Like [`Self::fetch`], where `open` gets the index of each name and the bytes of its object.
    pub(crate) fn fetch_with<T>(
        &self,
        names: &[String],
        open: impl Fn(usize, &[u8]) -> Result<T, Error>,
    ) -> Result<Vec<Fetched<T>>, Error> {
        let fetch = |(index, raw): (usize, Raw)| {
            let sealed = match raw {
                Ok(sealed) => sealed.unwrap_or_default(),
                Err(error) => return Ok(Fetched::Unreadable(error)),
            };
            let with_header = |body| Fetched::Sound(Bytes::copy_from_slice(&sealed[..seal::HEADER_BYTES]), body);
            Ok(if_sound(open(index, &sealed))?.map_or(Fetched::Damaged, with_header))
        };
        self.read_raw(names, None)?.into_iter().enumerate().map(fetch).collect()
    }

    /// Fetches the small object of each of these things, to see only whether it is sound.
    pub(crate) fn glance<T>(&self, listed: &[T], name: impl Fn(&T) -> String) -> Result<Vec<Fetched<Ignored>>, Error> {
        let mut objects = Vec::new();
        for some in listed.chunks(SMALL_AT_ONCE) {
            objects.extend(self.fetch(&Vec::from_iter(some.iter().map(&name)))?);
        }
        Ok(objects)
    }

    /// Those of these listed things whose small objects the bank has sealed. One that is unreadable may be the bank's, and stays.
    pub(crate) fn authentic<T>(&self, mut listed: Vec<T>, name: impl Fn(&T) -> String) -> Result<Vec<T>, Error> {
        let mut objects = self.glance(&listed, name)?.into_iter();
        listed.retain(|_| !matches!(objects.next(), Some(Fetched::Damaged)));
        Ok(listed)
    }

    /// Creates an object whose name is all that it says. Whatever else has that name gives way, or it would silence this one.
    pub(crate) fn attest(&self, name: &str) -> Result<(), Error> {
        if self.create(name, &())?.is_none() && matches!(self.fetch_one::<Ignored>(name)?, Fetched::Damaged) {
            self.bucket.remove(&self.path(name))?;
            self.create(name, &())?;
        }
        Ok(())
    }
}
