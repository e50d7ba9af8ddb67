//! Turns a report into a response in the requested format.

use std::borrow::Borrow;

use anyhow::Context;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use splitpath_report::output::{Format, Report, render_report};
use utoipa::IntoParams;
use utoipa::openapi::{self, Content, OpenApi, RefOr};

use super::parameters::list_query_parameters;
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
        let disposition = match format {
            Format::Json | Format::Table => "inline".to_owned(),
            Format::Csv => format!("attachment; filename=\"{file_stem}.csv\""),
            Format::Xlsx => format!("attachment; filename=\"{file_stem}.xlsx\""),
        };
        Ok(([(CONTENT_TYPE, get_content_type(format)), (CONTENT_DISPOSITION, &disposition)], body).into_response())
    }
}

fn get_content_type(format: Format) -> &'static str {
    match format {
        Format::Json => "application/json",
        Format::Table => "text/plain; charset=utf-8",
        Format::Csv => "text/csv; charset=utf-8",
        Format::Xlsx => "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
    }
}

/// Adds what all GET operations share to `description`: the 304 response, and the content type of each `format`.
pub fn describe_shared_responses(description: &mut OpenApi) {
    for operation in description.paths.paths.values_mut().filter_map(|item| item.get.as_mut()) {
        let has_format = list_query_parameters(operation).contains(&"format");
        let responses = &mut operation.responses.responses;
        responses.insert("304".to_owned(), openapi::Response::new("If-None-Match has the current ETag.").into());
        if let Some(RefOr::T(success)) = responses.get_mut("200") {
            success.description = "The result, with an ETag.".to_owned();
            let formats = [Format::Table, Format::Csv, Format::Xlsx].into_iter().filter(|_| has_format);
            success
                .content
                .extend(formats.map(|format| (get_content_type(format).to_owned(), Content::default().into())));
        }
    }
}
