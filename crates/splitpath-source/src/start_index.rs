//! The earliest start time after each offset of a file, in bounded memory.

/// A file of fewer units has one group per unit. A larger file has between half this many groups and this many.
const MAX_GROUP_COUNT: usize = 4096;

#[derive(Clone, Copy)]
struct Group {
    end_offset: u64,
    min_start_ms: u64,
}

impl Group {
    fn merge_with(self, next: Self) -> Self {
        Self {
            end_offset: next.end_offset,
            min_start_ms: self.min_start_ms.min(next.min_start_ms),
        }
    }
}

/// Collects consecutive units into equal groups, whose size doubles whenever there are too many.
#[derive(Default)]
pub(crate) struct StartIndexBuilder {
    groups: Vec<Group>,
    group_size_log2: u32,
    /// The number of units that the last group still accepts.
    free_unit_count: u64,
}

impl StartIndexBuilder {
    #[inline]
    pub fn add_unit(&mut self, end_offset: u64, min_start_ms: u64) {
        let unit = Group {
            end_offset,
            min_start_ms,
        };
        match self.groups.last_mut() {
            Some(group) if self.free_unit_count > 0 => {
                *group = group.merge_with(unit);
                self.free_unit_count -= 1;
            }
            _ => self.start_group(unit),
        }
    }

    fn start_group(&mut self, unit: Group) {
        if self.groups.len() == MAX_GROUP_COUNT {
            self.groups = self
                .groups
                .chunks_exact(2)
                .map(|pair| pair[0].merge_with(pair[1]))
                .collect();
            self.group_size_log2 += 1;
        }
        self.groups.push(unit);
        self.free_unit_count = (1 << self.group_size_log2) - 1;
    }

    pub fn finish(self) -> StartIndex {
        let mut suffix_minima: Vec<Group> = Vec::new();
        for group in self.groups {
            while suffix_minima
                .pop_if(|earlier| earlier.min_start_ms >= group.min_start_ms)
                .is_some()
            {}
            suffix_minima.push(group);
        }
        StartIndex { suffix_minima }
    }
}

pub(crate) struct StartIndex {
    /// The groups that start before every later group, ascending in both fields.
    suffix_minima: Vec<Group>,
}

impl StartIndex {
    /// Returns the index of a file that may have any start at any offset.
    pub fn create_unknown() -> Self {
        Self {
            suffix_minima: vec![Group {
                end_offset: u64::MAX,
                min_start_ms: 0,
            }],
        }
    }

    /// Returns a lower bound of the start times after `offset`, or `u64::MAX` if no record follows.
    pub fn get_min_start_after(&self, offset: u64) -> u64 {
        let index = self.suffix_minima.partition_point(|group| group.end_offset <= offset);
        self.suffix_minima
            .get(index)
            .map_or(u64::MAX, |group| group.min_start_ms)
    }
}
