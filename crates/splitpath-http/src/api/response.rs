//! Turns a report into a response in the requested format.

use std::borrow::Borrow;

use anyhow::Context;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use splitpath_report::output::{Format, Report, render_report};
use utoipa::IntoParams;

use crate::error::ApiError;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OutputParameters {
    /// The format of the response body. Default: json
    #[param(inline)]
    format: Option<Format>,
}

impl OutputParameters {
    /// Renders `report` on a blocking thread. A download is named `file_stem`.
    pub async fn build_response<R: Report + ?Sized>(
        self,
        file_stem: &str,
        report: impl Borrow<R> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let format = self.format.unwrap_or(Format::Json);
        let body = tokio::task::spawn_blocking(move || render_report(report.borrow(), format)).await;
        let body = body.context("rendering was cancelled")?.context("cannot render the report")?;
        let format_attachment = |extension| format!("attachment; filename=\"{file_stem}.{extension}\"");
        let (content_type, disposition) = match format {
            Format::Json => ("application/json", "inline".to_owned()),
            Format::Table => ("text/plain; charset=utf-8", "inline".to_owned()),
            Format::Csv => ("text/csv; charset=utf-8", format_attachment("csv")),
            Format::Xlsx => {
                ("application/vnd.openxmlformats-officedocument.spreadsheetml.sheet", format_attachment("xlsx"))
            }
        };
        Ok(([(CONTENT_TYPE, content_type), (CONTENT_DISPOSITION, &disposition)], body).into_response())
    }
}
