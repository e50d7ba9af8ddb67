//! Computes the charges of a period from the archive.

use anyhow::{Result, ensure};
use splitpath_archive::Archive;
use splitpath_control::ClusterState;
use splitpath_report::range::{Coverage, QueryError, SampleRow};

use super::bill::IssuedBill;
use super::charges::{Charges, compute_charges};
use super::period::{BillingBasis, parse_month};
use super::store::{BillingStore, Contracts};

/// The charges of one basis, with their evidence.
pub(super) struct Evaluation {
    pub basis: BillingBasis,
    pub charges: Charges,
    pub samples: Vec<SampleRow>,
    pub coverage: Coverage,
}

/// Computes charges from one cluster state.
pub(super) struct Biller<'a> {
    archive: &'a Archive,
    pub state: &'a ClusterState,
    pub contracts: Contracts,
}

impl<'a> Biller<'a> {
    pub fn new(archive: &'a Archive, state: &'a ClusterState) -> Result<Self> {
        Ok(Self {
            archive,
            state,
            contracts: BillingStore(&state.billing).read_contracts()?,
        })
    }

    pub fn build_basis(&self, link: &str, month: &str) -> Result<BillingBasis, QueryError> {
        let contract = self.contracts.0.get(link).cloned().unwrap_or_default();
        BillingBasis::new(link, parse_month(month)?, &contract, |range| {
            self.archive.resolve_context(self.state, range)
        })
    }

    pub async fn evaluate_basis(&self, basis: BillingBasis) -> Result<Evaluation> {
        let sample_set = self.archive.aggregate_range(basis.to_query()).await?;
        let evaluate = move || {
            let (charges, samples) = compute_charges(&basis, &sample_set)?;
            Ok(Evaluation {
                basis,
                charges,
                samples,
                coverage: sample_set.coverage,
            })
        };
        self.archive.run_blocking(evaluate).await
    }

    /// Returns the latest charges if their total differs from the issued one. The inner error says why the period can
    /// no longer be billed, which must not hide the issued bill.
    pub async fn find_pending_charges(&self, bill: &IssuedBill) -> Result<Result<Option<Evaluation>, QueryError>> {
        let last = bill.get_last_issue();
        let compare_charges = async {
            let basis = self.build_basis(&bill.link, &bill.month)?;
            if basis.is_equivalent(&last.basis) {
                return Ok(None);
            }
            let latest = self.evaluate_basis(basis).await?;
            let (currency, expected) = (&latest.charges.currency, &last.charges.currency);
            ensure!(
                currency == expected,
                QueryError(format!(
                    "the contract is now in {currency}, but the bill is in {expected}"
                ))
            );
            Ok((latest.charges.total != last.charges.total).then_some(latest))
        };
        separate_query_error(compare_charges.await)
    }
}

/// Separates the error of an invalid request, which no other node would answer either.
pub(crate) fn separate_query_error<T>(result: Result<T>) -> Result<Result<T, QueryError>> {
    result.map(Ok).or_else(|error| error.downcast().map(Err))
}
