//! The one thing in the manifest that `cln-plugin` cannot say: that an option is a secret.
//!
//! `listconfigs` shows any other option to whoever has a read-only rune.

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};

/// How much of a reply is on its way out at a time. A block's has tens of megabytes.
pub const PIPE_BYTES: usize = 1 << 20;

/// Passes on all that the library writes, but has `lightningd` conceal the option `secret`.
pub async fn forward(
    from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    secret: &str,
) -> anyhow::Result<()> {
    let mut from = BufReader::with_capacity(PIPE_BYTES, from);
    let mut is_past_manifest = false;
    while !is_past_manifest {
        let mut text = String::new();
        while !text.ends_with("\n\n") {
            if from.read_line(&mut text).await? == 0 {
                return Ok(());
            }
        }
        let mut message: Value = serde_json::from_str(&text)?;
        if let Some(Value::Array(options)) = message.pointer_mut("/result/options") {
            for option in options.iter_mut().filter(|option| option["name"] == secret) {
                option["type"] = "string-conceal".into();
            }
            is_past_manifest = true;
        }
        to.write_all(format!("{message}\n\n").as_bytes()).await?;
        to.flush().await?;
    }
    tokio::io::copy_buf(&mut from, &mut to).await?;
    Ok(())
}
