//! A role's sessions.
//!
//! The S3 library keeps a session until five minutes before its stated end. But an operator can revoke it sooner, as after a theft,
//! and a slow clock takes an expired one for good. So once the server has refused a request, the next asks for a new session.

use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A role that lacks some privilege is refused in every session, and asks for a new one no more often than this.
const RENEW_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Sessions {
    /// Each store that it builds has a provider of its own, with no session yet.
    builder: AmazonS3Builder,
    is_refused: Arc<AtomicBool>,
    /// The provider in use, and when another was last tried.
    current: Mutex<(AwsCredentialProvider, Instant)>,
}

impl Sessions {
    pub fn new(builder: AmazonS3Builder, is_refused: Arc<AtomicBool>) -> object_store::Result<Self> {
        let current = Mutex::new((builder.clone().build()?.credentials().clone(), Instant::now()));
        Ok(Self { builder, is_refused, current })
    }

    fn current(&self) -> MutexGuard<'_, (AwsCredentialProvider, Instant)> {
        self.current.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn takes_turn_to_renew(&self) -> bool {
        let (_, tried_at) = &mut *self.current();
        let is_due = tried_at.elapsed() >= RENEW_EVERY && self.is_refused.swap(false, Ordering::Relaxed);
        *tried_at = if is_due { Instant::now() } else { *tried_at };
        is_due
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Sessions {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if self.takes_turn_to_renew() {
            let fresh = self.builder.clone().build()?.credentials().clone();
            // The refusal may have been of one object, so the old session stays until there is a new one.
            if fresh.get_credential().await.is_ok() {
                self.current().0 = fresh;
            }
        }
        let provider = self.current().0.clone();
        provider.get_credential().await
    }
}
