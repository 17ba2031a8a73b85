//! Storage addressed by small numbers.

use std::ops::{Index, IndexMut};

use ferro_chain::prefetch;

use super::slot_set::WORD_SLOTS;

/// Growth copies at most one page, so it never stalls.
const PAGE_LEN: usize = 1024;
/// The cells that share a count of changes. It divides a page.
const STRIPE_LEN: usize = WORD_SLOTS;

/// Values in numbered cells. A freed cell is used again, under a new generation.
pub struct Slab<T> {
    pages: Vec<Vec<Cell<T>>>,
    free: Vec<u32>,
    len: usize,
    /// For each stripe, how often one of its cells may have changed.
    versions: Vec<u32>,
}

struct Cell<T> {
    generation: u32,
    value: Option<T>,
}

impl<T> Slab<T> {
    pub fn new() -> Self {
        Self { pages: Vec::new(), free: Vec::new(), len: 0, versions: Vec::new() }
    }

    pub fn insert(&mut self, value: T) -> u32 {
        self.len += 1;
        if let Some(index) = self.free.pop() {
            self.free.iter().rev().nth(2).inspect(|later| self.prefetch(**later));
            self.cell_mut(index).value = Some(value);
            return index;
        }
        let index = self.len - 1;
        if index.is_multiple_of(PAGE_LEN) {
            // The first page grows by doubling, so that a small pool stays small.
            self.pages.push(Vec::with_capacity(index.min(PAGE_LEN)));
        }
        if index.is_multiple_of(STRIPE_LEN) {
            self.versions.push(0);
        }
        self.pages[index / PAGE_LEN].push(Cell { generation: 0, value: None });
        let index = u32::try_from(index).expect("memory runs out before the numbers do");
        self.cell_mut(index).value = Some(value);
        index
    }

    pub fn remove(&mut self, index: u32) -> T {
        self.len -= 1;
        self.free.push(index);
        self.renew(index);
        self.cell_mut(index).value.take().expect("the cell is in use")
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        self.pages.get(index as usize / PAGE_LEN)?.get(index as usize % PAGE_LEN)?.value.as_ref()
    }

    pub fn prefetch(&self, index: u32) {
        let page = self.pages.get(index as usize / PAGE_LEN);
        page.and_then(|page| page.get(index as usize % PAGE_LEN)).map(prefetch::all_of);
    }

    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.pages.into_iter().flatten().filter_map(|cell| cell.value)
    }

    /// Counts a change to a stripe.
    pub fn touch_stripe(&mut self, number: usize) {
        self.versions[number] = self.versions[number].wrapping_add(1);
    }

    /// Starts a new generation of a cell.
    pub fn renew(&mut self, index: u32) {
        let cell = self.cell_mut(index);
        cell.generation = cell.generation.wrapping_add(1);
    }

    /// The generation of a cell, if it is in use.
    pub fn generation(&self, index: u32) -> Option<u32> {
        let cell = self.pages.get(index as usize / PAGE_LEN)?.get(index as usize % PAGE_LEN)?;
        cell.value.is_some().then_some(cell.generation)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        let cells = (0..).zip(self.pages.iter().flatten());
        cells.filter_map(|(index, cell)| Some((index, cell.value.as_ref()?)))
    }

    pub fn stripe_versions(&self) -> &[u32] {
        &self.versions
    }

    /// The cells of a stripe that are in use.
    pub fn stripe(&self, number: usize) -> impl Iterator<Item = u32> {
        let first = (number * STRIPE_LEN) as u32;
        (first..first + STRIPE_LEN as u32).filter(|&index| self.generation(index).is_some())
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn allocated_bytes(&self) -> usize {
        let cells: usize = self.pages.iter().map(Vec::capacity).sum();
        cells * size_of::<Cell<T>>()
            + (self.free.capacity() + self.versions.capacity()) * size_of::<u32>()
    }

    fn cell_mut(&mut self, index: u32) -> &mut Cell<T> {
        self.touch_stripe(index as usize / STRIPE_LEN);
        &mut self.pages[index as usize / PAGE_LEN][index as usize % PAGE_LEN]
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        let cell = &self.pages[index as usize / PAGE_LEN][index as usize % PAGE_LEN];
        cell.value.as_ref().expect("the cell is in use")
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.cell_mut(index).value.as_mut().expect("the cell is in use")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_freed_cell_comes_back_under_a_new_generation() {
        let mut slab = Slab::new();
        for value in 0..3_000 {
            assert_eq!(slab.insert(value), value);
        }
        assert_eq!(slab.remove(2_000), 2_000);
        assert_eq!(slab.generation(2_000), None);
        assert_eq!(slab.insert(7), 2_000);
        assert_eq!((slab.generation(2_000), slab[2_000]), (Some(1), 7));
        assert_eq!(slab.insert(8), 3_000);
        assert_eq!(slab.iter().count(), slab.len());
    }
}
