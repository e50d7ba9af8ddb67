//! Reads the serialized types and the RPC declarations from the source code, so that none needs to be registered.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use std::collections::BTreeMap;
use syn::{Attribute, Fields, ImplItem, Item};

const RPC_MACROS: [&str; 2] = ["define_rpc", "define_query"];

/// A struct or enum that derives a serde trait, a type alias, or an RPC declaration.
pub struct Definition {
    /// Relative to `crates/`.
    pub path: String,
    pub name: String,
    pub is_alias: bool,
    /// The code that decides the encoding, without the names of fields and variants.
    pub layout: TokenStream,
    /// Those names. They show that two fields of one type have changed places.
    pub member_names: Vec<String>,
}

#[derive(Default)]
pub struct SourceDefinitions {
    pub definitions: Vec<Definition>,
    /// The value of each constant, by (path, name).
    pub constants: BTreeMap<(String, String), String>,
    /// The `use` declarations of each file.
    imports: BTreeMap<String, Vec<String>>,
}

fn has_attribute(attributes: &[Attribute], name: &str, text: &str) -> bool {
    attributes
        .iter()
        .any(|attribute| attribute.path().is_ident(name) && quote!(#attribute).to_string().contains(text))
}

/// Returns the serde attributes that replace a type's postcard encoding.
fn list_conversions(attributes: &[Attribute]) -> TokenStream {
    let is_conversion = |attribute: &&Attribute| {
        let keys = ["with =", "from =", "into =", "skip_"];
        keys.iter()
            .any(|key| has_attribute(std::slice::from_ref(attribute), "serde", key))
    };
    attributes
        .iter()
        .filter(is_conversion)
        .map(ToTokens::to_token_stream)
        .collect()
}

fn describe_fields(fields: &Fields, member_names: &mut Vec<String>) -> TokenStream {
    let mut layout = TokenStream::new();
    for field in fields
        .iter()
        .filter(|field| !has_attribute(&field.attrs, "serde", "(skip)"))
    {
        member_names.extend(field.ident.as_ref().map(ToString::to_string));
        layout.extend([list_conversions(&field.attrs), field.ty.to_token_stream()]);
    }
    layout
}

impl SourceDefinitions {
    pub fn add_file(&mut self, path: &str, code: &str) {
        syn::parse_file(code)
            .expect(path)
            .items
            .into_iter()
            .for_each(|item| self.add_item(path, item));
    }

    fn add_item(&mut self, path: &str, item: Item) {
        let is_alias = matches!(item, Item::Type(_));
        let mut add_definition = |name: &dyn ToString, layout, member_names| {
            self.definitions.push(Definition {
                path: path.into(),
                name: name.to_string(),
                is_alias,
                layout,
                member_names,
            })
        };
        let mut names = Vec::new();
        match item {
            Item::Struct(item) if has_attribute(&item.attrs, "derive", "erialize") => {
                let layout = [list_conversions(&item.attrs), describe_fields(&item.fields, &mut names)];
                add_definition(&item.ident, layout.into_iter().collect(), names);
            }
            Item::Enum(item) if has_attribute(&item.attrs, "derive", "erialize") => {
                let mut layout = list_conversions(&item.attrs);
                for variant in &item.variants {
                    names.push(variant.ident.to_string());
                    let fields = describe_fields(&variant.fields, &mut names);
                    layout.extend(quote!(| #fields));
                }
                add_definition(&item.ident, quote!({ #layout }), names);
            }
            // An alias such as `Result` can hide the type that it refers to.
            Item::Type(item)
                if item
                    .ty
                    .to_token_stream()
                    .into_iter()
                    .any(|token| item.ident == token.to_string()) => {}
            Item::Type(item) => add_definition(&item.ident, item.ty.to_token_stream(), names),
            Item::Impl(item) => {
                let mut layout = item.self_ty.to_token_stream();
                for member in &item.items {
                    match member {
                        ImplItem::Const(method) if method.ident == "METHOD" => {
                            names.push(method.expr.to_token_stream().to_string());
                            method.expr.to_tokens(&mut layout);
                        }
                        ImplItem::Type(response) => response.ty.to_tokens(&mut layout),
                        _ => {}
                    }
                }
                if !names.is_empty() {
                    add_definition(&"rpc", layout, Vec::new());
                }
            }
            Item::Macro(item)
                if RPC_MACROS
                    .iter()
                    .any(|name| item.mac.path.segments.last().unwrap().ident == name) =>
            {
                add_definition(&"rpc", item.mac.tokens, Vec::new());
            }
            Item::Const(item) => {
                self.constants.insert(
                    (path.into(), item.ident.to_string()),
                    item.expr.to_token_stream().to_string(),
                );
            }
            Item::Use(item) => self
                .imports
                .entry(path.into())
                .or_default()
                .push(quote!(#item).to_string()),
            _ => {}
        }
    }

    /// Returns the index of the definition that `name` means in the file at `path`.
    pub fn resolve_name(&self, path: &str, name: &str) -> Option<usize> {
        let split_words = |text: &str| Vec::from_iter(text.split(|c: char| !c.is_alphanumeric()).map(str::to_owned));
        let mut imports = self
            .imports
            .get(path)
            .into_iter()
            .flatten()
            .map(|import| split_words(import));
        let import = imports
            .find(|words| words.iter().any(|word| word == name))
            .unwrap_or_default();
        let candidates = self
            .definitions
            .iter()
            .enumerate()
            .filter(|(_, definition)| definition.name == name);
        let best = candidates.max_by_key(|(_, other)| {
            let shared_word_count = split_words(&other.path)
                .iter()
                .filter(|word| import.contains(word))
                .count();
            (
                other.path == path,
                shared_word_count,
                other.path.split('/').next() == path.split('/').next(),
            )
        });
        best.map(|(index, _)| index)
    }

    /// Returns `tokens` with each type name replaced by its layout, recursively. Renaming a type does not change that.
    /// Appends the definitions that it has used to `visited`.
    pub fn expand_layout(&self, path: &str, tokens: TokenStream, visited: &mut Vec<usize>) -> String {
        let mut output = String::new();
        let mut tokens = tokens.into_iter().peekable();
        while let Some(token) = tokens.next() {
            let is_path_prefix = |token: &TokenTree| matches!(token, TokenTree::Punct(punct) if punct.as_char() == ':');
            output += &match &token {
                _ if is_path_prefix(&token) || tokens.peek().is_some_and(is_path_prefix) => continue,
                // A trailing comma depends on the formatting.
                _ if token.to_string() == "," && tokens.peek().is_none_or(|next| next.to_string() == ">") => continue,
                TokenTree::Group(group) => format!("({})", self.expand_layout(path, group.stream(), visited)),
                TokenTree::Ident(name) if let Some(index) = self.resolve_name(path, &name.to_string()) => {
                    visited.push(index);
                    self.expand_layout(
                        &self.definitions[index].path,
                        self.definitions[index].layout.clone(),
                        visited,
                    )
                }
                _ => format!("{token} "),
            };
        }
        output
    }
}

#[test]
fn layout_changes_with_the_encoding_of_any_nested_type_and_not_with_names() {
    let expand_root = |code: &str| {
        let mut source = SourceDefinitions::default();
        source.add_file("a/src/lib.rs", &code.replace("pub", "#[derive(Serialize)]"));
        source.expand_layout("a/src/lib.rs", quote!(Root), &mut Vec::new())
    };
    let code = "pub struct Root { items: List } type List = Vec<b::Item>; pub enum Item { One(u8), Two { id: u64 } }";
    for (old, new, is_same) in [
        ("Item", "Element", true),
        ("id:", "key:", true),
        ("items: List", "items: List, #[serde(skip)] cache: u8", true),
        ("Item>", "Item,>", true),
        ("u64", "i64", false),
        ("Vec", "Option", false),
        ("One(u8),", "One(u8), Three,", false),
        ("id: u64", "id: u64, flag: bool", false),
        ("id:", "#[serde(with = \"fixed\")] id:", false),
    ] {
        assert_eq!(
            expand_root(&code.replace(old, new)) == expand_root(code),
            is_same,
            "{new}"
        );
    }
}
