//! Implements [`Wire`](super::Wire) for a type that is written as its parts are.

/// For a struct: its fields, by name or number, in the order given.
#[macro_export]
macro_rules! wire_fields {
    ($name:ident { $($field:tt),* $(,)? }) => {
        impl $crate::papers::Wire for $name {
            fn emit(&self, to: &mut harrow_base::bits::Writer, charter: &harrow_charter::Charter) {
                $($crate::papers::Wire::emit(&self.$field, to, charter);)*
            }

            fn parse(
                from: &mut harrow_base::bits::Reader,
                charter: &harrow_charter::Charter,
            ) -> Result<Self, harrow_base::bits::Malformed> {
                Ok(Self { $($field: $crate::papers::Wire::parse(from, charter)?),* })
            }
        }
    };
}

/// For an enum whose variants hold one value each: the variant's number, then the value.
#[macro_export]
macro_rules! wire_variants {
    ($name:ident { $($number:literal $variant:ident),* $(,)? }) => {
        impl $crate::papers::Wire for $name {
            fn emit(&self, to: &mut harrow_base::bits::Writer, charter: &harrow_charter::Charter) {
                match self {
                    $(Self::$variant(value) => {
                        to.number($number, 0);
                        $crate::papers::Wire::emit(value, to, charter);
                    })*
                }
            }

            fn parse(
                from: &mut harrow_base::bits::Reader,
                charter: &harrow_charter::Charter,
            ) -> Result<Self, harrow_base::bits::Malformed> {
                match from.number(0)? {
                    $($number => $crate::papers::Wire::parse(from, charter).map(Self::$variant),)*
                    _ => Err(harrow_base::bits::Malformed),
                }
            }
        }
    };
}
