//! A deserializer that makes up whatever it is asked for, and writes down what that was.
//!
//! Numbers and strings count up, options are present, and lists have one item.

use std::any::type_name;
use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeSeed, Visitor};
use serde::{Deserialize, Serialize};
use weir_core::compat::{ClusterVersion, Gate, LATER_ADDITION, with_format};
use weir_core::{ExtentNumber, Layout, NodeId, Piece, PieceId, Policy, Scheme, SlotBitmap, Stripe};
use weir_format::extent::Shape;
use weir_format::runs::Rectangle;

use crate::variants::Variants;

#[derive(Debug)]
pub enum Stop {
    LaterAddition,
    Refused(String),
}

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl std::error::Error for Stop {}

impl de::Error for Stop {
    fn custom<T: fmt::Display>(why: T) -> Self {
        match why.to_string() {
            why if why == LATER_ADDITION => Self::LaterAddition,
            why => Self::Refused(why),
        }
    }
}

/// The encoded values of the types that would refuse a made-up one, by the types' names.
pub struct Examples(BTreeMap<&'static str, &'static [u8]>);

impl Examples {
    pub fn new(version: u8) -> Self {
        let piece = |number: u32| Piece { id: PieceId(300 + u64::from(number)), node: NodeId(number) };
        let mut examples = Self(BTreeMap::new());
        let cluster_version = ClusterVersion::try_from(version).unwrap();
        examples.add(cluster_version);
        examples.add(Stripe::new(4, 2).unwrap());
        examples.add(Policy::new(3, Stripe::new(4, 2).ok()).unwrap());
        examples.add(Layout::new(Scheme::Copies(2), [1, 2].map(piece)).unwrap());
        examples.add(Rectangle::of_log(ExtentNumber(5)));
        examples.add(Shape::try_from([7, 8, 1, 12]).unwrap());
        let bitmap = SlotBitmap::of(20, [1, 2, 17]);
        let bitmap = if let Ok(gate) = Gate::open(cluster_version) { bitmap.with_twin(gate) } else { bitmap };
        with_format(version, || examples.add(bitmap));
        examples
    }

    fn add<T: Serialize>(&mut self, example: T) {
        self.0.insert(type_name::<T>(), postcard::to_stdvec(&example).unwrap().leak());
        self.0.insert(type_name::<Option<T>>(), postcard::to_stdvec(&Some(example)).unwrap().leak());
    }
}

pub struct Sampler<'a> {
    examples: &'a Examples,
    variants: &'a mut Variants,
    /// What is left of the example that is being read instead of made up.
    example: &'static [u8],
    count: u8,
    place: Vec<usize>,
    /// The shape of the value that has just been made. A field that this version lacks leaves none.
    shape: Option<String>,
    definitions: Vec<String>,
}

impl<'a> Sampler<'a> {
    pub fn new(examples: &'a Examples, variants: &'a mut Variants, count: u8) -> Self {
        Self {
            examples,
            variants,
            example: &[],
            count,
            place: Vec::new(),
            shape: None,
            definitions: Vec::new(),
        }
    }

    pub fn make<T: Deserialize<'static>>(&mut self) -> Result<T, Stop> {
        self.part(PhantomData)
    }

    /// Returns the sample's shape, and a line for each struct and variant in it.
    pub fn finish(self) -> (String, Vec<String>) {
        self.variants.complete_sample();
        (self.shape.unwrap_or_default(), self.definitions)
    }

    fn part<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Stop> {
        if self.example.is_empty() {
            self.example = self.examples.0.get(type_name::<S::Value>()).copied().unwrap_or_default();
        }
        seed.deserialize(self)
    }

    fn next_of_example<T: Deserialize<'static>>(&mut self) -> Option<T> {
        let (value, rest) =
            postcard::take_from_bytes(self.example).ok().filter(|_| !self.example.is_empty())?;
        self.example = rest;
        Some(value)
    }

    fn simple<T: Deserialize<'static>>(&mut self, shape: &str, make_up: impl FnOnce(u8) -> T) -> T {
        self.count = self.count % 100 + 1;
        self.shape = Some(shape.into());
        self.next_of_example().unwrap_or_else(|| make_up(self.count))
    }

    fn define(&mut self, name: &str, definition: &str) {
        self.definitions.push(format!("struct {name} {definition}"));
        self.shape = Some(name.into());
    }

    /// Returns the value, and the shapes of its parts, each after its name if it has one.
    fn parts<'de, V: Visitor<'de>>(
        &mut self,
        count: usize,
        names: &'static [&'static str],
        visit: impl FnOnce(&mut Parts) -> Result<V::Value, Stop>,
    ) -> Result<(V::Value, Vec<String>), Stop> {
        let mut parts = Parts { sampler: self, count, names, done: 0, shapes: Vec::new() };
        Ok((visit(&mut parts)?, parts.shapes))
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        count: usize,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let (value, shapes) = self.parts::<V>(count, names, |parts| visitor.visit_seq(parts))?;
        let (open, close) = if names.is_empty() { ("(", ")") } else { ("{ ", " }") };
        self.shape = Some(format!("{open}{}{close}", shapes.join(", ")));
        Ok(value)
    }

    fn wrap(&mut self, before: &str, after: &str) -> String {
        let shape = format!("{before}{}{after}", self.shape.take().unwrap_or_default());
        self.shape.insert(shape).clone()
    }
}

macro_rules! simple_values {
    ($($method:ident $visit:ident $shape:literal $make_up:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
            visitor.$visit(self.simple($shape, $make_up))
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler<'_> {
    type Error = Stop;

    simple_values! {
        deserialize_bool visit_bool "bool" |count| count % 2 == 1;
        deserialize_u8 visit_u8 "u8" |count| count;
        deserialize_u16 visit_u16 "u16" |count| 200 + u16::from(count);
        deserialize_u32 visit_u32 "u32" |count| 300 + u32::from(count);
        // These are large enough to be locations in a log.
        deserialize_u64 visit_u64 "u64" |count| u64::from(count) << 20;
        deserialize_u128 visit_u128 "u128" |count| u128::from(count) << 70;
        deserialize_i32 visit_i32 "i32" |count| -i32::from(count);
        deserialize_i64 visit_i64 "i64" |count| -i64::from(count);
        deserialize_f32 visit_f32 "f32" f32::from;
        deserialize_f64 visit_f64 "f64" f64::from;
        deserialize_string visit_string "text" |count| format!("t{count}");
        deserialize_str visit_borrowed_str "text" |count| &*format!("t{count}").leak();
        deserialize_bytes visit_borrowed_bytes "[u8]" |count| &*vec![count].leak();
        deserialize_byte_buf visit_byte_buf "[u8]" |count| vec![count];
    }

    serde::forward_to_deserialize_any! { i8 i16 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Stop> {
        Err(Stop::Refused(format!("the sampler has no way to make a {}", type_name::<V::Value>())))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        self.shape = Some("()".into());
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        assert_ne!(self.next_of_example(), Some(false), "an example leaves nothing out");
        let value = visitor.visit_some(&mut *self)?;
        self.wrap("", "?");
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let count = self.next_of_example().unwrap_or(1);
        let (value, shapes) = self.parts::<V>(count, &[], |parts| visitor.visit_seq(parts))?;
        self.shape = Some(format!("[{}]", shapes[0]));
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let (value, shapes) = self.parts::<V>(2, &[], |parts| visitor.visit_map(parts))?;
        self.shape = Some(format!("[({})]", shapes.join(", ")));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Stop> {
        self.fields(count, &[], visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Stop> {
        self.define(name, "()");
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Stop> {
        let value = visitor.visit_newtype_struct(&mut *self)?;
        let definition = self.wrap("(", ")");
        self.define(name, &definition);
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let value = self.fields(count, &[], visitor)?;
        let definition = self.wrap("", "");
        self.define(name, &definition);
        Ok(value)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let value = self.fields(fields.len(), fields, visitor)?;
        let definition = self.wrap("", "");
        self.define(name, &definition);
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let given = self.next_of_example::<usize>();
        let index = given.unwrap_or_else(|| self.variants.enter(&self.place, variants.len()));
        self.place.push(index);
        let value = visitor.visit_enum(Variant(self, index as u32))?;
        self.place.pop();
        if given.is_none() {
            self.variants.leave();
        }
        // What a result holds differs from one use to the next, so that is shown in place.
        let variant = self.wrap(variants[index], "");
        if name != "Result" {
            self.definitions.push(format!("enum {name} {index:02} {variant}"));
            self.shape = Some(name.into());
        }
        Ok(value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a struct, or the items of a tuple, a list or a map.
struct Parts<'a, 'b> {
    sampler: &'a mut Sampler<'b>,
    count: usize,
    names: &'static [&'static str],
    done: usize,
    shapes: Vec<String>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_, '_> {
    type Error = Stop;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Stop> {
        if self.done == self.count {
            return Ok(None);
        }
        self.sampler.shape = None;
        self.sampler.place.push(self.done);
        let value = self.sampler.part(seed)?;
        self.sampler.place.pop();
        let name = self.names.get(self.done).map_or(String::new(), |name| format!("{name}: "));
        self.shapes.extend(self.sampler.shape.take().map(|shape| name + &shape));
        self.done += 1;
        Ok(Some(value))
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_, '_> {
    type Error = Stop;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Stop> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Stop> {
        Ok(self.next_key_seed(seed)?.expect("each key has a value"))
    }
}

struct Variant<'a, 'b>(&'a mut Sampler<'b>, u32);

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Stop;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Stop> {
        Ok((seed.deserialize(U32Deserializer::<Stop>::new(self.1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Stop;

    fn unit_variant(self) -> Result<(), Stop> {
        self.0.shape = None;
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Stop> {
        let value = self.0.part(seed)?;
        self.0.wrap("(", ")");
        Ok(value)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Stop> {
        self.0.fields(count, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.0.fields(fields.len(), fields, visitor)
    }
}
