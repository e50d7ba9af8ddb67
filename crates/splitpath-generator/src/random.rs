//! Random numbers that are equal on every machine: no function here calls the platform's maths library.

/// The SplitMix64 generator.
#[derive(Clone, Copy)]
pub(crate) struct Random(u64);

impl Random {
    /// Returns the generator of item `index` in the family `seed`.
    #[inline]
    pub fn new(seed: u64, index: u64) -> Self {
        Self(seed ^ index.wrapping_mul(0xd1b5_4a32_d192_ed03))
    }

    #[inline]
    pub fn draw_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Returns a uniform number in `0.0..1.0`.
    #[inline]
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.draw_fraction() < probability
    }

    /// Returns a uniform number in `0..limit`, or 0 if `limit` is 0.
    #[inline]
    pub fn draw_below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.draw_bits()) * u128::from(limit)) >> 64) as u64
    }

    /// Returns a rank in `0..count` with a probability of about `1 / (rank + 1)`.
    ///
    /// The bit pattern of a float is linear in its logarithm, so a uniform bit pattern is a log-uniform value.
    #[inline]
    pub fn draw_zipf(&mut self, count: u32) -> u32 {
        let low_bits = 1f32.to_bits();
        let high_bits = ((count + 1) as f32).to_bits();
        const MANTISSA_BITS: u32 = f32::MANTISSA_DIGITS - 1;
        let bits = self.draw_below(u64::from(high_bits - low_bits));
        // The integer part of the float `low_bits + bits`, without the range checks of a cast.
        let significand = 1 << MANTISSA_BITS | (bits % (1 << MANTISSA_BITS));
        (significand << (bits >> MANTISSA_BITS) >> MANTISSA_BITS) as u32 - 1
    }

    /// Returns a truncated Pareto variate with mean 1, median 0.14 and maximum 560.
    #[inline]
    pub fn draw_heavy_tail(&mut self) -> f64 {
        const CUTOFF: f64 = 1.0 / 4096.0;
        const UNSCALED_MEAN: f64 = 7.318;
        (1.0 / (self.draw_fraction() + CUTOFF) - 1.0 / (1.0 + CUTOFF)) * (1.0 / UNSCALED_MEAN)
    }
}
