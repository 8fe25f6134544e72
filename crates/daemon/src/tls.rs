//! The key and certificate with which a handset seals its Wi-Fi's connections.
//!
//! No authority certifies a private address, so each handset signs its own. A browser asks about each certificate that
//! is new to it, so this one is made once and kept.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;

use crate::driver::say;
use crate::{FileError, Folder, write_durably};

pub(crate) const FILE: &str = "tls.json";
const CURE: &str = "remove it, and print a new card";

#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    /// The certificate's SHA-256, which browsers show. It also reveals damage to the file.
    pub fingerprint: String,
    #[serde(with = "hex")]
    key: Vec<u8>,
    #[serde(with = "hex")]
    certificate: Vec<u8>,
}

impl Identity {
    /// On a full disk it is used unsaved, so that the pages can say what is wrong.
    pub fn of(folder: &Folder, address: IpAddr) -> Result<Self> {
        if let Some(kept) = Self::load(folder)? {
            return Ok(kept);
        }
        let made = Self::new(address)?;
        if let Err(error) = made.keep(folder) {
            say(&format!("{error:#}; phones may be shown another certificate after the next start"));
        }
        Ok(made)
    }

    /// Saves it, unless the folder has it already.
    pub fn keep(&self, folder: &Folder) -> Result<()> {
        if Self::load(folder).ok().flatten().is_some_and(|kept| kept.fingerprint == self.fingerprint) {
            return Ok(());
        }
        write_durably(&folder.path().join(FILE), &serde_json::to_vec(self)?)
    }

    pub fn load(folder: &Folder) -> Result<Option<Self>> {
        let check = |kept: Self| {
            anyhow::ensure!(kept.fingerprint == fingerprint(&kept.certificate), "it is damaged");
            kept.acceptor().map(|_| kept)
        };
        folder
            .json::<Option<Self>>(FILE, CURE)?
            .map(check)
            .transpose()
            .reading(&folder.path().join(FILE), CURE)
    }

    fn new(address: IpAddr) -> Result<Self> {
        let (key, mut terms) = (KeyPair::generate()?, CertificateParams::new([address.to_string()])?);
        terms.distinguished_name.push(DnType::CommonName, "Harrow handset");
        // A handset may not know the date, and nobody is there to renew it.
        (terms.not_before, terms.not_after) =
            (rcgen::date_time_ymd(1975, 1, 1), rcgen::date_time_ymd(4096, 1, 1));
        // A phone that trusts it must not thereby trust it to sign for other sites.
        terms.is_ca = IsCa::ExplicitNoCa;
        terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = terms.self_signed(&key)?.der().to_vec();
        Ok(Self { fingerprint: fingerprint(&certificate), key: key.serialize_der(), certificate })
    }

    #[expect(deprecated, reason = "ring has no post-quantum key exchange, but is small to cross-compile")]
    pub fn acceptor(&self) -> Result<TlsAcceptor> {
        let config = ServerConfig::builder_with_provider(crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(
                vec![self.certificate.clone().into()],
                PrivateKeyDer::Pkcs8(self.key.clone().into()),
            )?;
        Ok(Arc::new(config).into())
    }
}

fn fingerprint(certificate: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, certificate))
}
