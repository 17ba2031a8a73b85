#![allow(unsafe_code)]
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use mimalloc::MiMalloc;
pub static DEPTH: AtomicUsize = AtomicUsize::new(0);
const CLASSES: usize = 65;
thread_local! { static FREE: [(Cell<*mut u8>, Cell<usize>); CLASSES] = const { [const { (Cell::new(std::ptr::null_mut()), Cell::new(0)) }; CLASSES] }; }
pub struct Lifo;
#[inline(always)]
fn round(l: Layout) -> Layout { unsafe { Layout::from_size_align_unchecked((l.size() + 15) & !15, l.align()) } }
unsafe impl GlobalAlloc for Lifo {
    #[inline]
    unsafe fn alloc(&self, l: Layout) -> *mut u8 { unsafe {
        let l = round(l);
        if l.size() <= 1024 && l.align() <= 8 {
            let p = FREE.with(|f| { let (h, n) = &f[l.size() / 16]; let p = h.get(); if !p.is_null() { h.set(*p.cast()); n.set(n.get().wrapping_sub(1)); } p });
            if !p.is_null() { return p; }
        }
        MiMalloc.alloc(l)
    } }
    #[inline]
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 { unsafe { MiMalloc.alloc_zeroed(round(l)) } }
    #[inline]
    unsafe fn dealloc(&self, p: *mut u8, l: Layout) { unsafe {
        let l = round(l);
        if l.size() <= 1024 && l.align() <= 8 && FREE.with(|f| { let (h, n) = &f[l.size() / 16]; let k = n.get() < DEPTH.load(Relaxed); if k { *p.cast() = h.get(); h.set(p); n.set(n.get().wrapping_add(1)); } k }) { return; }
        MiMalloc.dealloc(p, l)
    } }
    #[inline]
    unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 { unsafe {
        if n <= 1024 && DEPTH.load(Relaxed) > 0 {
            let q = self.alloc(Layout::from_size_align_unchecked(n, l.align()));
            std::ptr::copy_nonoverlapping(p, q, n.min(l.size()));
            self.dealloc(p, l);
            return q;
        }
        MiMalloc.realloc(p, round(l), (n + 15) & !15)
    } }
}
