//! Numbers as text, as Redis 7.2 writes them.

/// A number that a script gives to a command.
pub fn argument(number: f64) -> String {
    let is_whole = number.fract() == 0.0 && number.abs() <= (1u64 << 62) as f64;
    if is_whole { (number as i64).to_string() } else { shortest(number) }
}

/// A score, or a number that a script returns as `{double = …}`.
pub fn double(number: f64) -> String {
    match number {
        0.0 => number.to_string(),
        _ if number.is_nan() => "nan".into(),
        _ => argument(number),
    }
}

/// Digits that read back as the same number. It gets an exponent if it would have many zeros without.
fn shortest(number: f64) -> String {
    let sign = if number.is_sign_negative() { "-" } else { "" };
    if !number.is_finite() {
        return format!("{sign}{}", if number.is_nan() { "nan" } else { "inf" });
    }
    let (digits, last_place) = digits_of(number.abs());
    let first_place = last_place + digits.len() as i32 - 1;
    let is_plain = if last_place >= 0 { last_place < 8 } else { last_place > -7 || first_place.abs() < 4 };
    let with_point_after = |count: usize| match digits.split_at(count) {
        (whole, "") => whole.to_owned(),
        (whole, fraction) => format!("{whole}.{fraction}"),
    };
    if !is_plain {
        format!("{sign}{}e{first_place:+}", with_point_after(1))
    } else if last_place >= 0 {
        format!("{sign}{digits}{}", "0".repeat(last_place as usize))
    } else if first_place >= 0 {
        format!("{sign}{}", with_point_after(first_place as usize + 1))
    } else {
        format!("{sign}0.{}{digits}", "0".repeat((-first_place - 1) as usize))
    }
}

/// The digits of a positive number, and the power of ten of the last one.
///
/// This is Loitsch's Grisu2, which Redis uses. For one number in a thousand Rust would find other digits.
fn digits_of(number: f64) -> (String, i32) {
    // The number is `fraction * 2^exponent`. All that lies between `low` and `high` reads back as it.
    let (stored, field) = (number.to_bits() % (1 << 52), (number.to_bits() >> 52) as i32);
    let (fraction, exponent) = if field == 0 { (stored, -1074) } else { (stored | 1 << 52, field - 1075) };
    let shift = fraction.leading_zeros();
    let (middle, half_gap, exponent) = (fraction << shift, 1 << (shift - 1), exponent - shift as i32);
    let gap_below = if fraction == 1 << 52 { half_gap / 2 } else { half_gap };

    let (power, factor, factor_exponent) = scale_for(exponent);
    let scaled = |fraction: u64| (u128::from(fraction) * factor + (1 << 63)) >> 64;
    let (low, high) = (scaled(middle - gap_below) + 1, scaled(middle + half_gap) - 1);
    let (mut width, mut distance) = (high - low, high - scaled(middle));

    // Takes digits of `high` until what is left of it is within the width.
    let one = 1u128 << -(exponent + factor_exponent + 64);
    let (mut digits, mut rest, mut place, mut unit) = (0, high, 9, one * 1_000_000_000);
    loop {
        (digits, rest) = (10 * digits + rest / unit, rest % unit);
        if rest < width || (rest == width && place >= 0) {
            break;
        } else if place > 0 {
            unit /= 10;
        } else {
            (rest, width, distance) = (10 * rest, 10 * width, 10 * distance);
        }
        place -= 1;
    }
    // Then it steps down to the digits that are nearest to the number.
    while rest < distance && width - rest >= unit && (rest + unit).abs_diff(distance) < distance - rest {
        (digits, rest) = (digits - 1, rest + unit);
    }
    (digits.to_string(), place - power)
}

/// A power of ten that brings a number with this exponent between 2^4 and 2^32: the power, and its value as 64 bits
/// with their exponent.
fn scale_for(exponent: i32) -> (i32, u128, i32) {
    let estimate = (f64::from(-(exponent + 87)) * std::f64::consts::LOG10_2) as i32;
    let mut power = (estimate + 348) / 8 * 8 - 348;
    loop {
        let (mut value, mut value_exponent) = (1u128 << 119, -119);
        for _ in 0..power.abs() {
            value = if power > 0 { value * 160 } else { (value << 4) / 10 };
            let excess = 8 - value.leading_zeros();
            (value, value_exponent) = (value >> excess, value_exponent + excess as i32 - 4);
        }
        let (factor, factor_exponent) = ((value + (1 << 55)) >> 56, value_exponent + 56);
        match exponent + factor_exponent + 64 {
            ..-60 => power += 8,
            -31.. => power -= 8,
            _ => return (power, factor, factor_exponent),
        }
    }
}
