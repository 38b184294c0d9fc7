//! Owns one object of libibverbs, and turns that library's failures into errors.

use std::ffi::c_int;
use std::io;
use std::ptr::NonNull;

use crate::rdma::error::Error;

/// An object must be dropped before those that it was made from, so the order of a struct's fields matters.
pub struct Handle<T> {
    object: NonNull<T>,
    destroy: unsafe extern "C" fn(*mut T) -> c_int,
}

// SAFETY: every call of libibverbs may be made from any thread, and from several at once.
unsafe impl<T> Send for Handle<T> {}
// SAFETY: as for `Send`.
unsafe impl<T> Sync for Handle<T> {}

impl<T> Handle<T> {
    /// # Safety
    /// `object` is what a call has just returned, and `destroy` is the counterpart of that call.
    pub unsafe fn new(
        object: *mut T,
        destroy: unsafe extern "C" fn(*mut T) -> c_int,
    ) -> io::Result<Handle<T>> {
        NonNull::new(object).map(|object| Handle { object, destroy }).ok_or_else(io::Error::last_os_error)
    }

    pub fn raw(&self) -> *mut T {
        self.object.as_ptr()
    }
}

impl<T> Drop for Handle<T> {
    fn drop(&mut self) {
        // SAFETY: the object is ours, and is not used again.
        if let Err(error) = check(unsafe { (self.destroy)(self.raw()) }) {
            // The card might go on writing, to memory that is about to be freed or under a lease that has ended.
            tracing::error!(%error, "the RDMA card would not let go of {}", std::any::type_name::<T>());
            std::process::abort();
        }
    }
}

/// For the calls that return an error's number.
pub fn check(code: c_int) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(code.abs())) }
}

pub fn failed_to(action: &'static str) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Call { action, cause }
}
