//! The failures of a node's accesses to the store.

use anyhow::Result;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, timeout};

pub const ALARM_PREFIX: &str = "object store: ";
/// An activity that takes longer than this raises its alarm.
const SLOW_ACTIVITY_DELAY: Duration = Duration::from_secs(30);
/// How long damage is reported after it was last seen. A repaired object still shows that the store loses data.
const DAMAGE_ALARM_DURATION: Duration = Duration::from_hours(1);
const DAMAGE_LOG_INTERVAL: Duration = Duration::from_mins(1);

#[derive(Default)]
pub struct StoreAlarms {
    /// The error of each activity whose latest attempt failed.
    failures: Mutex<BTreeMap<&'static str, String>>,
    last_damage: Mutex<Option<(Instant, String)>>,
    damage_logged_at: Mutex<Option<Instant>>,
}

impl StoreAlarms {
    pub fn list_messages(&self) -> Vec<String> {
        let failures = self.failures.lock();
        let failures = failures.iter().map(|(activity, error)| format!("{activity}: {error}"));
        let damage = (self.last_damage.lock().clone()).filter(|(time, _)| time.elapsed() < DAMAGE_ALARM_DURATION);
        let messages = failures.chain(damage.map(|(_, message)| message));
        messages.map(|message| format!("{ALARM_PREFIX}{message}")).collect()
    }

    /// Sets the alarm of `activity` to `cause`, or clears it.
    pub fn set_alarm(&self, activity: &'static str, cause: Option<String>) {
        let Some(cause) = cause else {
            self.failures.lock().remove(activity);
            return;
        };
        if self.failures.lock().insert(activity, cause.clone()).is_none() {
            tracing::warn!("object store: {activity}: {cause}");
        }
    }

    /// Returns a guard that clears the alarm of `activity`, for a task that only the leader runs.
    pub fn clear_on_drop(&self, activity: &'static str) -> impl Drop {
        struct Guard<'a>(&'a StoreAlarms, &'static str);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.set_alarm(self.1, None);
            }
        }
        Guard(self, activity)
    }

    /// Awaits `attempt`, and raises or clears the alarm of `activity`. A long wait also raises it.
    pub async fn monitor_attempt<T>(
        &self,
        activity: &'static str,
        attempt: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut attempt = pin!(attempt);
        let result = match timeout(SLOW_ACTIVITY_DELAY, &mut attempt).await {
            Ok(result) => result,
            Err(_) => {
                self.set_alarm(activity, Some(format!("it has taken over {SLOW_ACTIVITY_DELAY:?}")));
                attempt.await
            }
        };
        self.record_outcome(activity, &result);
        result
    }

    pub fn record_outcome<T>(&self, activity: &'static str, result: &Result<T>) {
        self.set_alarm(activity, result.as_ref().err().map(|error| format!("{error:#}")));
    }

    /// `cause` describes an object of which no node has a copy.
    pub fn report_unreadable(&self, cause: &str) {
        self.report_damage(format!(
            "{cause}. Corrections that need it wait. Put an intact copy back, or delete the object and run \
             `splitpath release-lost-data --objects`"
        ));
    }

    /// `error` describes an object that was written again.
    pub fn report_replacement(&self, error: &anyhow::Error) {
        self.report_damage(format!("{error:#}. It was uploaded again; check the store"));
    }

    fn report_damage(&self, message: String) {
        let mut logged_at = self.damage_logged_at.lock();
        if logged_at.is_none_or(|time| time.elapsed() >= DAMAGE_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!("object store: {message}");
        }
        *self.last_damage.lock() = Some((Instant::now(), message));
    }
}
