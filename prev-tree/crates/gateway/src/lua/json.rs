//! Reads JSON as Redis's `cjson` does, which is not as the standard says.
//!
//! A script often asks by `pcall` whether a text decodes, and stores what it has decoded. So a stricter parser would
//! make it store other data. This one takes any bytes in a string, and any number that C's `strtod` takes. It also sets
//! fields in the order of the text, which decides the order in which they are encoded again.

use mlua::{Lua, Value};

const DEPTH_MAX: usize = 1000;

/// The value, or what is wrong with the text.
pub fn decode(lua: &Lua, text: &[u8]) -> mlua::Result<(Value, Option<String>)> {
    match (Parser { lua, text, at: 0 }).whole() {
        Ok(value) => Ok((value, None)),
        Err(Halt::Malformed(problem)) => Ok((Value::Nil, Some(problem))),
        Err(Halt::Limit(error)) => Err(error),
    }
}

/// Why a decoder has given up.
pub enum Halt {
    Malformed(String),
    Limit(mlua::Error),
}

impl From<mlua::Error> for Halt {
    fn from(error: mlua::Error) -> Halt {
        Halt::Limit(error)
    }
}

struct Token {
    /// As `cjson` calls it in an error. If the token is malformed, what is wrong with it.
    name: &'static str,
    at: usize,
    /// Present unless it is punctuation.
    value: Option<Value>,
}

impl Token {
    fn instead_of(&self, wanted: &str) -> Halt {
        Halt::Malformed(format!("Expected {wanted} but found {} at character {}", self.name, self.at + 1))
    }

    fn require(self, name: &str, wanted: &str) -> Result<Value, Halt> {
        if self.name == name { Ok(self.value.unwrap_or_default()) } else { Err(self.instead_of(wanted)) }
    }
}

struct Parser<'a> {
    lua: &'a Lua,
    text: &'a [u8],
    at: usize,
}

impl Parser<'_> {
    fn whole(&mut self) -> Result<Value, Halt> {
        if let [0, _, ..] | [_, 0, ..] = self.text {
            return Err(Halt::Malformed("JSON parser does not support UTF-16 or UTF-32".into()));
        }
        let first = self.token()?;
        let value = self.value(first, 1)?;
        self.token()?.require("T_END", "the end")?;
        Ok(value)
    }

    fn value(&mut self, first: Token, depth: usize) -> Result<Value, Halt> {
        let (closer, wanted) = match first.name {
            "T_OBJ_BEGIN" => ("T_OBJ_END", "comma or object end"),
            "T_ARR_BEGIN" => ("T_ARR_END", "comma or array end"),
            _ => return first.value.clone().ok_or_else(|| first.instead_of("value")),
        };
        if depth > DEPTH_MAX {
            let problem = format!("Found too many nested data structures ({depth}) at character {}", self.at);
            return Err(Halt::Malformed(problem));
        }
        let table = self.lua.create_table()?;
        let mut token = self.token()?;
        if token.name == closer {
            return Ok(Value::Table(table));
        }
        for position in 1.. {
            let mut key = Value::Integer(position);
            if first.name == "T_OBJ_BEGIN" {
                key = token.require("T_STRING", "object key string")?;
                self.token()?.require("T_COLON", "colon")?;
                token = self.token()?;
            }
            table.raw_set(key, self.value(token, depth + 1)?)?;
            let after = self.token()?;
            if after.name == closer {
                break;
            }
            after.require("T_COMMA", wanted)?;
            token = self.token()?;
        }
        Ok(Value::Table(table))
    }

    fn token(&mut self) -> mlua::Result<Token> {
        self.at += run_of(&self.text[self.at..], |byte| b" \t\n\r".contains(byte));
        let (at, rest) = (self.at, &self.text[self.at..]);
        let (name, length, value) = match rest {
            [] | [0, ..] => ("T_END", 0, None),
            [b'{', ..] => ("T_OBJ_BEGIN", 1, None),
            [b'}', ..] => ("T_OBJ_END", 1, None),
            [b'[', ..] => ("T_ARR_BEGIN", 1, None),
            [b']', ..] => ("T_ARR_END", 1, None),
            [b':', ..] => ("T_COLON", 1, None),
            [b',', ..] => ("T_COMMA", 1, None),
            [b'"', ..] => match self.string() {
                Ok(bytes) => ("T_STRING", 0, Some(Value::String(self.lua.create_string(bytes)?))),
                Err(name) => return Ok(Token { name, at: self.at, value: None }),
            },
            _ if rest.starts_with(b"true") => ("T_BOOLEAN", 4, Some(Value::Boolean(true))),
            _ if rest.starts_with(b"false") => ("T_BOOLEAN", 5, Some(Value::Boolean(false))),
            _ if rest.starts_with(b"null") => ("T_NULL", 4, Some(Value::NULL)),
            [first, ..] => match number_length(rest).filter(|_| *first != b'.') {
                Some(length) => {
                    // Lua hands it to `strtod`.
                    let digits = Value::String(self.lua.create_string(&rest[..length])?);
                    ("T_NUMBER", length, self.lua.coerce_number(digits)?.map(Value::Number))
                }
                None if b"+-".contains(first) => ("invalid number", 0, None),
                None => ("invalid token", 0, None),
            },
        };
        self.at += length;
        Ok(Token { name, at, value })
    }

    /// After an error the parser stands at its cause.
    fn string(&mut self) -> Result<Vec<u8>, &'static str> {
        let mut bytes = Vec::new();
        self.at += 1;
        loop {
            self.at += match &self.text[self.at..] {
                [] | [0, ..] => return Err("unexpected end of string"),
                [b'"', ..] => break,
                rest @ [b'\\', b'u', ..] => {
                    let character = escaped_character(rest).ok_or("invalid unicode escape code")?;
                    bytes.extend(character.encode_utf8(&mut [0; 4]).as_bytes());
                    6 * character.len_utf16()
                }
                [b'\\', rest @ ..] => {
                    let place = b"\"\\/btnfr".iter().position(|code| rest.first() == Some(code));
                    bytes.push(b"\"\\/\x08\t\n\x0c\r"[place.ok_or("invalid escape code")?]);
                    2
                }
                [byte, ..] => {
                    bytes.push(*byte);
                    1
                }
            };
        }
        self.at += 1;
        Ok(bytes)
    }
}

/// One `\uXXXX`, or two that make a pair.
fn escaped_character(text: &[u8]) -> Option<char> {
    let unit =
        |escape: &[u8]| hex::FromHex::from_hex(escape.strip_prefix(b"\\u")?).ok().map(u16::from_be_bytes);
    char::decode_utf16(text.chunks(6).map_while(unit)).next()?.ok()
}

fn run_of(text: &[u8], belongs: impl Fn(&u8) -> bool) -> usize {
    text.iter().take_while(|byte| belongs(byte)).count()
}

/// How much of `text` is a number to `strtod`.
fn number_length(text: &[u8]) -> Option<usize> {
    let has = |at: usize, word: &str| {
        text.get(at..at + word.len()).is_some_and(|found| found.eq_ignore_ascii_case(word.as_bytes()))
    };
    let after_sign = |at: usize| at + usize::from(has(at, "+") || has(at, "-"));
    let after_digits = |start: usize, is_digit: fn(&u8) -> bool, exponent: &str| {
        let whole = run_of(&text[start..], is_digit);
        let point = usize::from(has(start + whole, "."));
        let fraction = run_of(&text[start + whole + point..], is_digit);
        let end = (whole + fraction > 0).then_some(start + whole + point + fraction)?;
        if !has(end, exponent) {
            return Some(end);
        }
        let power_at = after_sign(end + 1);
        let power = run_of(&text[power_at..], u8::is_ascii_digit);
        Some(if power > 0 { power_at + power } else { end })
    };
    let start = after_sign(0);
    if has(start, "nan(") {
        let end =
            start + 4 + run_of(&text[start + 4..], |&byte| byte.is_ascii_alphanumeric() || byte == b'_');
        return Some(if has(end, ")") { end + 1 } else { start + 3 });
    } else if let Some(word) = ["infinity", "inf", "nan"].iter().find(|word| has(start, word)) {
        return Some(start + word.len());
    }
    let hexadecimal = has(start, "0x").then(|| after_digits(start + 2, u8::is_ascii_hexdigit, "p"));
    hexadecimal.flatten().or_else(|| after_digits(start, u8::is_ascii_digit, "e"))
}
