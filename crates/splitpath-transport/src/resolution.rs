//! Opens a connection by name, also while a name server or some of the name's addresses do not respond.

use futures::FutureExt;
use futures::StreamExt;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// For each of a name's addresses.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The next address is tried as well after this time, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// After this time without the result of a lookup, the previous result is used.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

#[derive(Default)]
struct NameEntry {
    last_addresses: Option<Vec<SocketAddr>>,
    /// A lookup blocks a thread, so all connections to a name share one.
    lookup: Option<Lookup>,
}

static NAMES: Mutex<BTreeMap<String, NameEntry>> = Mutex::new(BTreeMap::new());

fn start_lookup(name: String) -> Lookup {
    let task = tokio::spawn(async move {
        let result = lookup_host(&name).await.map(Vec::from_iter);
        let mut names = NAMES.lock();
        let entry = names.entry(name).or_default();
        entry.last_addresses = result.as_ref().ok().cloned().or(entry.last_addresses.take());
        entry.lookup = None;
        result
    });
    task.map(|result| result.unwrap_or_else(|error| Err(error.into())).map_err(Arc::new))
        .boxed()
        .shared()
}

async fn resolve_name(name: &str) -> io::Result<Vec<SocketAddr>> {
    let (lookup, last_addresses) = {
        let mut names = NAMES.lock();
        let entry = names.entry(name.to_owned()).or_default();
        // A task that was cancelled with its runtime has not removed itself.
        entry.lookup.take_if(|lookup| lookup.peek().is_some());
        let lookup = entry.lookup.get_or_insert_with(|| start_lookup(name.to_owned()));
        (lookup.clone(), entry.last_addresses.clone())
    };
    match last_addresses {
        Some(addresses) => Ok(timeout(LOOKUP_TIMEOUT, lookup)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(addresses)),
        None => lookup.await.map_err(io::Error::other),
    }
}

/// `address` is a host name or an IP address, with a port.
pub(crate) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let addresses = match address.parse() {
        Ok(address) => vec![address],
        Err(_) => resolve_name(address).await?,
    };
    let mut addresses = addresses.into_iter().peekable();
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::Error::other(format!("{address} has no IP address"));
    let mut has_other_failure = false;
    let connect = |address: SocketAddr| async move { timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await? };
    loop {
        attempts.extend(addresses.next().map(connect));
        let result = match addresses.peek() {
            Some(_) => timeout(ATTEMPT_DELAY, attempts.next()).await,
            None => Ok(attempts.next().await),
        };
        match result {
            Ok(Some(Ok(socket))) => return Ok(socket),
            // One refusal does not show that no process listens at the name's other addresses.
            Ok(Some(Err(error))) if has_other_failure && error.kind() == io::ErrorKind::ConnectionRefused => {}
            Ok(Some(Err(error))) => {
                has_other_failure = error.kind() != io::ErrorKind::ConnectionRefused;
                failure = error;
            }
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}
