//! Renderings of contracts and bills.

use splitpath_report::output::{Report, Sheet, Value, format_line, format_rate, format_variant};
use splitpath_report::range::{Coverage, SampleRow};

use super::{build_sheet, convert_rate, convert_text};
use crate::Amount;
use crate::billing::{Bill, BillList, ChargeSegment, Charges, ContractList, ContractTerms};

fn convert_amount(amount: Option<Amount>) -> Value {
    amount.map_or(Value::Empty, Amount::to_value)
}

fn build_terms_sheet<'a>(terms: impl Iterator<Item = &'a ContractTerms>) -> Sheet {
    build_sheet(
        "Terms",
        terms,
        &[
            ("currency", |terms| Value::from(&terms.currency)),
            ("commit_bits_per_second", |terms| {
                Value::Rate(terms.commit_bits_per_second.into())
            }),
            ("price", |terms| terms.price.to_value()),
            ("tiers", |terms| {
                let tiers = terms
                    .tiers
                    .iter()
                    .map(|tier| format!("{}={}", format_rate(tier.above_bits_per_second.into()), tier.price));
                Vec::from_iter(tiers).join(", ").into()
            }),
            ("billing_day", |terms| Value::Count(terms.billing_day.into())),
            ("billing_zone", |terms| Value::from(&terms.billing_zone)),
            ("direction_rule", |terms| format_variant(&terms.direction_rule).into()),
            ("percentile", |terms| terms.percentile.to_value()),
            ("framing_bytes", |terms| Value::Count(terms.framing_bytes.into())),
            ("missing", |terms| format_variant(&terms.missing).into()),
            ("max_ratio", |terms| convert_amount(terms.max_ratio)),
        ],
    )
}

impl Report for ContractList {
    fn to_sheets(&self) -> Vec<Sheet> {
        let mut sheet = build_sheet(
            "Contracts",
            &self.contracts,
            &[
                ("link", |contract| Value::from(&contract.link)),
                ("from", |contract| convert_text(&contract.period.from)),
                ("to", |contract| convert_text(&contract.period.to)),
            ],
        );
        sheet.append_columns(build_terms_sheet(self.contracts.iter().map(|contract| &contract.terms)));
        vec![sheet]
    }

    fn to_text(&self) -> String {
        match self.contracts.is_empty() {
            true => format_line("No contract. Create one with `splitpath contracts set`."),
            false => self.to_sheets()[0].to_text() + "Prices are per Mbit/s and month.\n",
        }
    }
}

impl Report for BillList {
    fn to_sheets(&self) -> Vec<Sheet> {
        vec![build_sheet(
            "Bills",
            &self.bills,
            &[
                ("number", |bill| Value::Count(bill.number.into())),
                ("link", |bill| Value::from(&bill.link)),
                ("month", |bill| Value::from(&bill.month)),
                ("issued_at", |bill| Value::from(&bill.issued_at)),
                ("currency", |bill| Value::from(&bill.currency)),
                ("total", |bill| bill.total.to_value()),
                ("adjustment_count", |bill| Value::Count(bill.adjustment_count.into())),
                ("adjusted_total", |bill| bill.adjusted_total.to_value()),
                ("pending_adjustment", |bill| convert_amount(bill.pending_adjustment)),
                ("is_complete", |bill| bill.is_complete.to_string().into()),
            ],
        )]
    }

    fn to_text(&self) -> String {
        match self.bills.is_empty() {
            true => format_line("No issued bill. `splitpath bills show` prints a draft."),
            false => self.to_sheets()[0].to_text(),
        }
    }
}

impl Bill {
    fn build_line_sheet(&self) -> Sheet {
        let lines = self
            .charges
            .segments
            .iter()
            .flat_map(|segment| segment.lines.iter().map(move |line| (segment, line)));
        build_sheet(
            "Lines",
            lines,
            &[
                ("from", |(segment, _)| Value::from(&segment.from)),
                ("to", |(segment, _)| Value::from(&segment.to)),
                ("kind", |(_, line)| format_variant(&line.kind).into()),
                ("above_bits_per_second", |(_, line)| {
                    Value::Rate(line.above_bits_per_second)
                }),
                ("charged_bits_per_second", |(_, line)| Value::Rate(line.bits_per_second)),
                ("price", |(_, line)| line.price.to_value()),
                ("intervals", |(segment, _)| Value::Count(segment.interval_count.into())),
                ("period_intervals", |(segment, _)| {
                    Value::Count(segment.period_interval_count.into())
                }),
                ("amount", |(_, line)| line.amount.to_value()),
            ],
        )
    }

    fn build_segment_sheet(&self) -> Sheet {
        let mut sheet = build_sheet(
            "Segments",
            &self.charges.segments,
            &[
                ("from", |segment| Value::from(&segment.from)),
                ("to", |segment| Value::from(&segment.to)),
                ("billable_bits_per_second", |segment| {
                    convert_rate(segment.billable_bits_per_second)
                }),
                ("measured_sample_count", |segment| {
                    Value::Count(segment.measured_sample_count.into())
                }),
                ("partial_sample_count", |segment| {
                    Value::Count(segment.partial_sample_count.into())
                }),
                ("unmeasured_sample_count", |segment| {
                    Value::Count(segment.unmeasured_sample_count.into())
                }),
                ("in_bytes", |segment| Value::Bytes(segment.in_bytes)),
                ("out_bytes", |segment| Value::Bytes(segment.out_bytes)),
                ("ratio", |segment| convert_amount(segment.ratio)),
                ("exceeds_max_ratio", |segment| {
                    segment.exceeds_max_ratio.to_string().into()
                }),
            ],
        );
        sheet.append_columns(build_terms_sheet(
            self.charges.segments.iter().map(|segment| &segment.terms),
        ));
        sheet
    }

    fn build_adjustment_sheet(&self) -> Sheet {
        build_sheet(
            "Adjustments",
            &self.adjustments,
            &[
                ("adjustment", |adjustment| Value::Count(adjustment.number.into())),
                ("issued_at", |adjustment| {
                    adjustment.issued_at.as_deref().unwrap_or("pending").into()
                }),
                ("amount", |adjustment| adjustment.amount.to_value()),
                ("new_total", |adjustment| adjustment.charges.total.to_value()),
                ("billable_rates", |adjustment| {
                    Vec::from_iter(adjustment.charges.segments.iter().map(format_billable_rate))
                        .join(", ")
                        .into()
                }),
                ("is_complete", |adjustment| {
                    adjustment.charges.is_complete.to_string().into()
                }),
                ("as_of", |adjustment| Value::Count(adjustment.charges.as_of.into())),
                ("reason", |adjustment| Value::from(&adjustment.reason)),
            ],
        )
    }
}

fn format_billable_rate(segment: &ChargeSegment) -> String {
    segment
        .billable_bits_per_second
        .map_or_else(|| "no samples".to_owned(), format_rate)
}

fn describe_segment(segment: &ChargeSegment) -> String {
    let ContractTerms {
        direction_rule,
        percentile,
        framing_bytes,
        max_ratio,
        ..
    } = &segment.terms;
    let ratio = max_ratio.map(|limit| {
        let comparison = if segment.exceeds_max_ratio { "ABOVE" } else { "within" };
        let ratio = segment
            .ratio
            .map_or_else(|| "undefined".to_owned(), |ratio| ratio.to_string());
        format!(" The traffic ratio is {ratio}, {comparison} the limit of {limit}.")
    });
    format!(
        "Billable from {}: {} (percentile {percentile}, direction rule {}, {framing_bytes} framing bytes per packet).{}\n",
        segment.from,
        format_billable_rate(segment),
        format_variant(direction_rule),
        ratio.unwrap_or_default()
    )
}

impl Report for Bill {
    fn to_sheets(&self) -> Vec<Sheet> {
        let properties = vec![
            (
                "bill_number",
                self.number
                    .map_or_else(|| "draft".into(), |number| Value::Count(number.into())),
            ),
            ("link", Value::from(&self.link)),
            ("month", Value::from(&self.month)),
            ("issued_at", convert_text(&self.issued_at)),
            ("currency", Value::from(&self.charges.currency)),
            ("total", self.charges.total.to_value()),
            ("adjusted_total", self.adjusted_total.to_value()),
            (
                "pending_adjustment",
                convert_amount(
                    self.adjustments
                        .last()
                        .filter(|last| last.issued_at.is_none())
                        .map(|last| last.amount),
                ),
            ),
            ("adjustment_error", convert_text(&self.adjustment_error)),
            ("samples_digest", Value::from(&self.charges.samples_digest)),
        ];
        let csv_constants = properties
            .iter()
            .map(|(name, value)| ((*name).to_owned(), value.clone()))
            .collect();
        let sheets = [
            Sheet {
                csv_constants,
                ..self.build_line_sheet()
            },
            self.build_segment_sheet(),
            self.build_adjustment_sheet(),
        ];
        let samples = self.samples.as_deref().map(SampleRow::build_sheet);
        sheets
            .into_iter()
            .chain(self.range.build_sheets(properties))
            .chain(samples)
            .collect()
    }

    fn to_text(&self) -> String {
        let Charges {
            currency,
            total,
            is_complete,
            segments,
            ..
        } = &self.charges;
        let title = match (self.number, &self.issued_at) {
            (Some(number), Some(issued_at)) => format!("Bill {number}, issued at {issued_at},"),
            _ => "DRAFT bill".to_owned(),
        };
        let mut text = format_line(&format!(
            "{title} for {} from {}",
            self.link,
            self.range.format_period()
        ));
        text.extend(segments.iter().map(describe_segment));
        text += &self.build_line_sheet().to_text();
        let completeness = if *is_complete {
            ""
        } else {
            ", from an INCOMPLETE period"
        };
        text += &format!("Total: {total} {currency}{completeness}. Prices are per Mbit/s and month.\n");
        if !self.adjustments.is_empty() {
            text += &self.build_adjustment_sheet().to_text();
            text += &format!(
                "Total with the issued adjustments: {} {currency}.\n",
                self.adjusted_total
            );
        }
        if self.adjustments.last().is_some_and(|last| last.issued_at.is_none()) {
            text += "`splitpath bills issue` issues the pending adjustment.\n";
        }
        text.extend(
            self.adjustment_error
                .iter()
                .map(|cause| format_line(&format!("No adjustment can be computed: {cause}."))),
        );
        text + &self.range.format_versions() + &self.range.format_warnings()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        let number = self
            .number
            .map_or_else(|| "draft".to_owned(), |number| number.to_string());
        vec![
            number,
            self.link.clone(),
            self.month.clone(),
            format!("as-of-{}", self.range.as_of),
        ]
    }
}
