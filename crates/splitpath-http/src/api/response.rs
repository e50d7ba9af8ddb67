//! Turns a report into a response in the requested format.

use std::borrow::Borrow;

use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use splitpath_archive::QuerySize;
use splitpath_report::output::{Format, Report, estimate_rendering_bytes, write_selection};
use splitpath_report::range::QueryError;
use utoipa::IntoParams;
use utoipa::openapi::{self, Content, OpenApi, RefOr};

use super::download::Download;
use super::parameters::list_query_parameters;
use crate::HttpState;
use crate::error::ApiError;

/// File systems allow 255 bytes, and a browser may append a number.
const MAX_FILE_STEM_BYTES: usize = 230;
/// A larger rendering counts as a large query.
const SMALL_RENDERING_BYTES: usize = 16 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OutputParameters {
    /// The format of the response body. Default: json
    #[param(inline)]
    format: Option<Format>,
    /// Return only this table of the xlsx format, such as taps, samples, gaps or versions, as csv or table
    table: Option<String>,
}

impl OutputParameters {
    /// Whether the result must include its optional tables.
    pub fn needs_all_tables(&self) -> bool {
        self.format == Some(Format::Xlsx) || self.table.is_some()
    }

    /// Renders `report` on a blocking thread. The name of a download starts with `file_stem`.
    pub async fn build_response<R: Report + ?Sized>(
        self,
        state: &HttpState,
        file_stem: &str,
        report: impl Borrow<R> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let format = self.format.unwrap_or(Format::Json);
        let name_parts = [
            vec![file_stem.to_owned()],
            report.borrow().list_name_parts(),
            self.table.iter().cloned().collect(),
        ]
        .concat();
        let archive = &state.node.archive;
        let required_bytes = estimate_rendering_bytes(report.borrow(), format, self.table.as_deref());
        if required_bytes > archive.query_budget.large_query_bytes {
            return Err(QueryError(format!(
                "this format needs {} MiB, but the node's memory budget leaves a query {} MiB: use a shorter range, the \
                 format csv or json, or the command line",
                required_bytes >> 20,
                archive.query_budget.large_query_bytes >> 20
            )).into());
        }
        let permit = match required_bytes {
            ..=SMALL_RENDERING_BYTES => None,
            _ => Some(archive.query_budget.acquire_permit(QuerySize::Large).await?),
        };
        let body = archive
            .run_blocking(move || {
                let _permit = permit;
                let mut download = Download::default();
                write_selection(report.borrow(), format, self.table.as_deref(), &mut download).map(|()| download)
            })
            .await;
        let body = body.map_err(|error| match error.downcast::<QueryError>() {
            Ok(invalid) => anyhow::Error::from(invalid),
            Err(error) => anyhow::Error::from(error).context("cannot render the report"),
        })?;
        let disposition = match format {
            Format::Json | Format::Table => "inline".to_owned(),
            Format::Csv => format_attachment(&name_parts, "csv"),
            Format::Xlsx => format_attachment(&name_parts, "xlsx"),
        };
        Ok((
            [
                (CONTENT_TYPE, get_content_type(format)),
                (CONTENT_DISPOSITION, &disposition),
            ],
            body,
        )
            .into_response())
    }
}

/// Returns a `Content-Disposition` (RFC 6266) whose file name keeps only the letters and digits of `name_parts`.
fn format_attachment(name_parts: &[String], extension: &str) -> String {
    let replace_unsafe = |character: char| {
        if character.is_alphanumeric() || character == '_' {
            character
        } else {
            '-'
        }
    };
    let stem: String = name_parts.join("_").chars().map(replace_unsafe).collect();
    let name = format!("{}.{extension}", &stem[..stem.floor_char_boundary(MAX_FILE_STEM_BYTES)]);
    match name.is_ascii() {
        true => format!("attachment; filename=\"{name}\""),
        false => format!(
            "attachment; filename=\"{}\"; filename*=UTF-8''{}",
            name.replace(|character: char| !character.is_ascii(), "-"),
            utf8_percent_encode(&name, NON_ALPHANUMERIC)
        ),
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
    for operation in description
        .paths
        .paths
        .values_mut()
        .filter_map(|item| item.get.as_mut())
    {
        let has_format = list_query_parameters(operation).contains(&"format");
        let responses = &mut operation.responses.responses;
        responses.insert(
            "304".to_owned(),
            openapi::Response::new("If-None-Match has the current ETag.").into(),
        );
        if let Some(RefOr::T(success)) = responses.get_mut("200") {
            success.description = "The result, with an ETag.".to_owned();
            let formats = [Format::Table, Format::Csv, Format::Xlsx]
                .into_iter()
                .filter(|_| has_format);
            success
                .content
                .extend(formats.map(|format| (get_content_type(format).to_owned(), Content::default().into())));
        }
    }
}
