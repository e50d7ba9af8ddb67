//! Seeded choices.

use fastrand::Rng;

pub(crate) fn choose_value<T: Copy>(random: &mut Rng, values: &[T]) -> T {
    values[random.usize(..values.len())]
}
