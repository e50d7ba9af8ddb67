//! Fits linear or exponential growth to weekly rates, and extends it (journal/design/capacity-trend.md).

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Fewer weeks cannot tell growth from noise.
pub(crate) const MIN_WEEK_COUNT: usize = 8;
/// A model stays plausible while its log-likelihood is within this distance of the best one's (a ratio of 20).
const MAX_LOG_LIKELIHOOD_DEFICIT: f64 = 3.0;
/// Bounds the widening for weeks that deviate together.
const MAX_AUTOCORRELATION: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum GrowthModel {
    /// The rate grows by the same amount each week.
    Linear,
    /// The rate grows by the same factor each week.
    Exponential,
}

impl GrowthModel {
    fn to_linear(self, rate: f64) -> f64 {
        if self == Self::Exponential { rate.ln() } else { rate }
    }

    fn to_rate(self, value: f64) -> f64 {
        if self == Self::Exponential {
            value.exp()
        } else {
            value.max(0.0)
        }
    }
}

/// A least-squares line through the rates, or through their logarithms.
struct Regression {
    model: GrowthModel,
    mean_day: f64,
    mean_value: f64,
    slope: f64,
    /// The variances of one week around the line, of the line's mean, and of its slope.
    variances: [f64; 3],
    t_quantile: f64,
    log_likelihood: f64,
}

impl Regression {
    fn new(model: GrowthModel, points: &[(f64, f64)]) -> Option<Self> {
        let (days, values): (Vec<_>, Vec<_>) = points.iter().map(|&(day, rate)| (day, model.to_linear(rate))).unzip();
        let count = points.len() as f64;
        let [mean_day, mean_value] = [&days, &values].map(|numbers| numbers.iter().sum::<f64>() / count);
        let deviations = || {
            days.iter()
                .zip(&values)
                .map(|(day, value)| (day - mean_day, value - mean_value))
        };
        let day_squares: f64 = deviations().map(|(day, _)| day * day).sum();
        let slope = deviations().map(|(day, value)| day * value).sum::<f64>() / day_squares;
        let residuals: Vec<_> = deviations().map(|(day, value)| value - slope * day).collect();
        let squares = residuals
            .iter()
            .map(|residual| residual * residual)
            .sum::<f64>()
            .max(f64::MIN_POSITIVE);
        // Seasons make consecutive weeks deviate together, so they hold less evidence than their number suggests.
        let autocorrelation = residuals
            .array_windows()
            .map(|[first, second]| first * second)
            .sum::<f64>()
            / squares;
        let autocorrelation = autocorrelation.clamp(0.0, MAX_AUTOCORRELATION);
        let variance = squares / (count - 2.0);
        let inflation = (1.0 + autocorrelation) / (1.0 - autocorrelation);
        let log_jacobian = if model == GrowthModel::Exponential {
            mean_value
        } else {
            0.0
        };
        mean_value.is_finite().then(|| Self {
            model,
            mean_day,
            mean_value,
            slope,
            variances: [
                variance,
                variance * inflation / count,
                variance * inflation / day_squares,
            ],
            t_quantile: compute_t_quantile(count - 2.0),
            log_likelihood: -count * (squares.ln() / 2.0 + log_jacobian),
        })
    }

    /// Returns the lower bound, the estimate and the upper bound of a week's rate at `day`.
    fn predict_rates(&self, day: f64) -> [f64; 3] {
        let distance = day - self.mean_day;
        let [week, mean, slope] = self.variances;
        let margin = self.t_quantile * (week + mean + slope * distance * distance).sqrt();
        [-margin, 0.0, margin].map(|offset| self.model.to_rate(self.mean_value + self.slope * distance + offset))
    }
}

/// The 97.5% quantile of Student's t by its Cornish-Fisher expansion, within 0.1% from 6 degrees of freedom on.
fn compute_t_quantile(degrees_of_freedom: f64) -> f64 {
    [2.5558, 2.8225, 2.3723, 1.95996]
        .into_iter()
        .fold(0.0, |sum, coefficient| sum / degrees_of_freedom + coefficient)
}

/// The plausible growth models of some weeks. If both are, the exponential one is first and gives the trend: a short
/// history favours either by chance, and a date that is too late costs more than one that is too early.
pub(crate) struct GrowthFit(Vec<Regression>);

impl GrowthFit {
    /// `points` has each week's middle, in days, and its rate. Returns `None` for too few weeks.
    pub fn new(points: &[(f64, f64)]) -> Option<Self> {
        let models = [GrowthModel::Exponential, GrowthModel::Linear]
            .into_iter()
            .filter(|_| points.len() >= MIN_WEEK_COUNT);
        let mut regressions: Vec<_> = models.filter_map(|model| Regression::new(model, points)).collect();
        let min_log_likelihood = regressions
            .iter()
            .map(|regression| regression.log_likelihood)
            .reduce(f64::max)?
            - MAX_LOG_LIKELIHOOD_DEFICIT;
        regressions.retain(|regression| regression.log_likelihood >= min_log_likelihood);
        Some(Self(regressions))
    }

    pub fn get_model(&self) -> GrowthModel {
        self.0[0].model
    }

    /// Returns the first model's rate at `day`, between the widest 95% prediction bounds of all plausible models.
    pub fn predict_rates(&self, day: f64) -> [f64; 3] {
        let predictions = self.0.iter().map(|regression| regression.predict_rates(day));
        predictions
            .reduce(|[low, rate, high], other| [low.min(other[0]), rate, high.max(other[2])])
            .expect("a fit has a model")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn t_quantiles_equal_the_tabulated_ones() {
        for (degrees_of_freedom, expected) in [(6.0, 2.447), (10.0, 2.228), (50.0, 2.009)] {
            assert!((compute_t_quantile(degrees_of_freedom) - expected).abs() < 0.002);
        }
    }

    #[test]
    fn bounds_contain_most_future_weeks_under_either_model() {
        let mut random = fastrand::Rng::with_seed(1);
        let growths: [fn(f64) -> f64; 2] = [|day| 100.0 + 0.1 * day, |day| 100.0 * (day / 1000.0).exp()];
        for get_rate in growths {
            let mut sample_week = |week: u32| {
                (
                    f64::from(week) * 7.0,
                    get_rate(f64::from(week) * 7.0) * (0.95 + 0.05 * (random.f64() + random.f64())),
                )
            };
            let mut is_contained = || {
                let fit = GrowthFit::new(&Vec::from_iter((0..26).map(&mut sample_week))).unwrap();
                let (day, rate) = sample_week(52);
                let [low, _, high] = fit.predict_rates(day);
                (low..high).contains(&rate)
            };
            let contained_count = (0..1000).filter(|_| is_contained()).count();
            assert!((940..995).contains(&contained_count), "{contained_count}");
        }
    }
}
